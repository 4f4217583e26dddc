# After a failed `EXEC`, phpredis went on in database 0

**Found by** an independent tester of stock clients (a model).

**How it showed.** A worker had selected database 2. One `EXEC` met an outage and threw. The worker's next `SET` overwrote a key of database 0.

**Cause.** phpredis 5.3 waits for one reply to each command, whatever `EXEC` gets. When that wait fails, it reconnects without its `SELECT`. It failed after 60 s at first, and at once since the gateway [closed the connection](phpredis-hung-on-a-failed-exec.md).

**Fix.** The gateway repeats the error for each command, starts no more, and closes the connection. phpredis throws that error, finds the connection closed before its next command, and reconnects with its database. The last line lacks its ending, so that it cannot send anything just before the close. Another client that is taken for phpredis gets errors that are true of its next commands too.

**That fix caused a bug,** which another tester found. `redis-cli < file` looks the same, so its next commands were swallowed. It then reconnected, and ran the end of a transaction outside it. Closing alone does that too.
So the gateway acts only above database 0, where phpredis would otherwise write to the wrong keys, and only if the client sends nothing for a second and has not sent `COMMAND DOCS`.
One long error, cut to fit phpredis's buffer, would need no close. It was not tried, since a version that reads only the first part would have every later reply out of step.

**Tests.** `TestAClientThatMayBePhpRedisIsClosedAfterAFailedExec`, `TestRedisCliIsNotTakenForPhpRedis`. Real phpredis threw `UNKNOWN` after 2.8 s, and stayed in database 2.

**Cost.** In database 0 phpredis waits out its read timeout again. **What remains:** a script that feeds `redis-cli -n 1`, and pauses for a second just after such an error, is still taken for phpredis. And after an error that Redis gives too, such as `EXECABORT`, it hangs and loses its database as it would there.
