# After a failed `EXEC`, phpredis went on in database 0

**Found by** an independent tester of stock clients (a model).

**How it showed.** A worker had selected database 2. One `EXEC` met an outage and threw. The worker's next `SET` overwrote a key of database 0.

**Cause.** phpredis 5.3 waits for one reply to each command, whatever `EXEC` gets. When that wait fails, it reconnects without its `SELECT`. It failed after 60 s at first, and at once since the gateway [closed the connection](phpredis-hung-on-a-failed-exec.md).

**Fix.** The gateway repeats the error for each command, starts no more, and closes the connection. phpredis throws that error, finds the connection closed before its next command, and reconnects with its database. The last line lacks its ending, so that it cannot send anything just before the close. Another client that is taken for phpredis gets errors that are true of its next commands too.

**Test.** `TestAClientThatMayBePhpRedisIsClosedAfterAFailedExec`. Real phpredis threw `UNKNOWN` after 1.8 s, and stayed in database 2.

**Cost.** None. **What remains:** after an error that Redis gives too, such as `EXECABORT`, it hangs and loses its database as it would there.
