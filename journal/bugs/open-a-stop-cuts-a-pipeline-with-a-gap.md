# Open: a stop cuts a pipeline that has a long gap, or arrives slowly

**Found by** a reading of the known issues, at 4f054195.

**How it shows.** A gateway gets `SIGTERM` while a client is between two commands of a pipeline for over 500 ms. Or the pipeline trickles in for longer than a timeout. The connection is closed, and a stock client sends all of it again, with the writes that have run. A gap inside a request is waited out.

**Cause.** Nothing marks the end of a pipeline. A client in a gap sends the same bytes as an idle one, and one that trickles the same as a connection that many callers share. Only time tells the first two apart, and nothing the others.

**What was tried.** A connection that had written was kept for as long as a drain allows. A simulated client sent pipelines of two `INCR`s, and the drain began at ten different moments.

| The client | Cut today | Cut if it is kept |
|---|---|---|
| One pipeline, with a gap of 600 ms | 10 | 0 |
| Pipeline after pipeline, each with such a gap | 10 | 9 |
| No gaps, or idle after a write | 0 | 0 |
| **The longest drain, for each of those** | 0.5 s | 21.2 s |

So it mostly moves the cut, and nearly every stop would keep its ports closed for 21 s. It was not kept.

**Not built.** To refuse all writes from the start of such a long drain would make the cut harmless. But every stop would then give every writer errors for that long, where today they dial again and see none.

**Remedy.** Replace gateways by a handover, which moves a connection wherever it is in a pipeline.

**Test.** `TestKnownIssueADrainCutsAPipelineThatStallsForLong`, which is expected to fail.
