# The late part of a pipeline overtook its refused part

**Found by** a reading of the journal (by a model).

**How it showed.** `SET k 1` got `MOVED`, the partition came to that node, and `SET k 2` of the same pipeline arrived and ran. The client sent the first again, and `k` ended as 1.

**Cause.** A session forgot a refusal as soon as its input ran dry. RESP does not mark where a pipeline ends.

**Fix.** A refusal lingers on its connection and partition for 500 ms (`front/session/lingering.go`). A plain timer had been rejected, since it would bounce the client's own retries until it gave up. So it ends as soon as a refused command comes again, which shows that the client has seen the error. Pools retry on any connection, so the node remembers digests of those commands.

It cannot linger for ever. node-redis resends nothing after `TRYAGAIN`, and would starve, and a `MOVED` from hours ago may name a frozen node. Closing the connection makes three clients resend writes that have run. So a part that is over 500 ms late can still overtake, and after a `MOVED`, [one that is over 20 ms late](lingering-redirects-misled-clients.md). So can one that starts with the refused command itself, and a `PUBLISH` or a sweep, which would otherwise be refused after every move.

**Test.** `simulation/lingering_test.go`. The pipelines of `TestScenarios` run with short reads again. `e2e/known/late_pipeline_tail.py` shows what stays.

**Cost.** For 500 ms after a refusal, a new command on that connection and partition may be refused once though it could have run. node-redis, which resends nothing, thus sees an outage last up to 500 ms longer.

**The node's own lateness counted too.** A sweep that arrived 12 ms after a redirect was read 12 ms later still, by a worker that had lost its core, and overtook the write. Whether a command follows a redirect now goes by when the kernel got it. `TestASweepDoesNotOvertakeARedirectedWriteAtTheNewActive` showed it. Our first guess was that the copy became active in the middle of the sweep.
