# After quick moves, old redirects gave clients errors and reordered their writes

**Found by** a run of the tests, and then by a comparison with 70cda98. It was never released.

**How it showed.** `TestAClusterClientUsesADatabaseWithoutAGateway` failed with `MOVED` in 7 of 48 runs, so go-redis was exempted. Then all the clients in `interop` wrote for 25 s while one partition moved about 180 times.

| A `MOVED` lingers | redis-rb's errors | redis-rb's repeated pipelines | ioredis's reordered groups of four `RPUSH`es |
|---|---|---|---|
| Not at all, at 70cda98 | 0 | 1 | 0 of 4,850 |
| 500 ms | 152 | 7 | 5 of 6,527 |
| 20 ms | 0 | 0 | 0 of 9,451 |

In the last run, one of go-redis's pipelines ran out of redirects. So did one in a run in which it got no old ones.

An independent tester of clients (a model) also saw ioredis reorder writes in planned rolling restarts, since a new active went on naming the node that was stopping. In about 50 restarts each, that test had 9 lists out of order at 70cda98, 68 with 500 ms, and 3 with 20 ms.

**Cause.** A `MOVED` [lingered](late-part-of-a-pipeline-overtook.md) for 500 ms on its connection, even if the partition had come back to that node. A new command was then sent round the old holders, and these clients follow only three redirects. And since the client's map was right, its commands were flowing when the refusal ended, so one could be redirected while the next ran.

**Fix.** A `MOVED` lingers for 20 ms, for every client. That covers a client that writes each command by itself, and seldom spans a move. Other refusals still linger for 500 ms.

**Test.** `TestAnOldRedirectDoesNotTurnAClientAwayFromTheActive`, and `TestAPipelineThatIsWrittenInPiecesKeepsItsOrderAtAMove` for go-redis. The tests of the 500 ms used a move, and now use the end of an outage.

**Cost.** A part of a pipeline that is over 20 ms late can overtake if the partition moves in between, as at 70cda98. `e2e/known/late_pipeline_tail.py` shows it.
