# phpredis 5.3 hung for 60 s when `EXEC` met an outage

**Found by** a reading of the journal (by a model). **Open in database 0,** where the fix below was undone, since it [harmed `redis-cli`](phpredis-fell-into-database-0.md).

**How it showed.** Through a gateway, `exec()` waited out its read timeout where other clients got `UNAVAILABLE` or `UNKNOWN`.

**Cause.** It takes any reply to `EXEC` for the start of an array, and waits for the elements. [Other replies](../stock-clients.md) mislead some client about a transaction in doubt, and this version does not say who it is.

**Fix.** After that error the gateway closes the connection, if the client has sent no name and no `HELLO`, and sent each command of the transaction by itself. A wrong guess costs only a new connection. Closing alone [was not enough](phpredis-fell-into-database-0.md). Errors that Redis gives too, such as `EXECABORT`, still hang it: closing for those would surprise anyone who types commands.

The first version looked only at whether `EXEC` came alone. A pipeline that the network had split just there was closed too, which the simulator found (`gateway` seed 9950017 at 1c20117).

**Test.** `TestAClientThatMayBePhpRedisIsClosedAfterAFailedExec`.

**Cost.** Such a client loses its connection, and with it its database and login, when a transaction meets an outage.
