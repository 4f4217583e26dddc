# One move could use up redis-rb's redirects

**Found by** `TestMovesMakeNoDirectClientRepeatOrReorderAWrite`, in about one loaded run of eight.

**How it showed.** A pipeline failed with `MOVED`, and none of it had run.

**Cause.** Node A sent the client to B, just as the partition moved from B to A. B had redirected that connection within 500 ms, so it did so again without the usual wait.
The client was back at A within 20 ms, where it looked like the late part of its pipeline. So A repeated its redirect, and then B did. redis-rb follows three.

**Fix.** If the partition has changed since its last redirect, a node catches up with the map, and lets 30 ms pass from the pipeline's start before it gives another.

**Test.** `TestAClientThatAMoveSendsBackIsServedAtOnce`.

**Cost.** That delay, for a client that comes to one node twice in 500 ms with a move in between.

## The test also met two known limits

A part of a pipeline that is 20 ms late can overtake or be repeated, and so can ioredis's commands when it gets a new map. The test's clients did both whenever the machine held them up: with their processes stopped for 20 to 90 ms now and then, five runs of five failed.
Now ioredis's stream waits for its replies at a gap or a new map. If a client finds that it was held up in the middle of its writes, it allows what the limit allows, for those writes alone.
