# phpredis 5.3 hangs when `EXEC` meets an outage, and goes on in database 0

**Found by** a reading of the journal (by a model), and independent testers of stock clients (models). **Open.** `e2e/known/phpredis_loses_its_database.py` shows it.

**How it showed.** Through a gateway, `exec()` waited out its read timeout of 60 s where other clients got `UNAVAILABLE` or `UNKNOWN`. A worker that had selected database 2 then overwrote a key of database 0. `RedisCluster` had [another fault](phpredis-cluster-read-replies-late.md), which is fixed.

**Cause.** It takes any reply to `EXEC` for the start of an array, and waits for one reply to each command. When that wait fails, it reconnects without its `SELECT`. [Other replies](../stock-clients.md) mislead some client about a transaction in doubt, and this version does not say who it is.

**What was built, and undone.** Each version took a client for phpredis if it had sent no name or `HELLO`, and waited for each reply.

| After the error | Why it failed |
|---|---|
| Close the connection | phpredis threw at once, but still lost its database. A pipeline that the network had split before its `EXEC` was closed too (`gateway` seed 9950017 at 1c20117). |
| Repeat the error for each command, and close | phpredis threw and kept its database. But `redis-cli < file` looks the same: it lost its next commands, reconnected, and ran the end of a transaction outside it. `RedisCluster` took the extra errors for missing keys. |
| That, only above database 0 and after a second of silence | It spared `redis-cli < file`, but not a script that pauses. |

A guess that gives another client wrong data is worse than a bug that phpredis has with any server. So a gateway gives every client one error and no more, and the manual says what to do.

**Test.** `TestAnOutageGivesANamelessClientOneErrorAndNoMore`.
