# A message went out although the write before it was refused

**Found by** an independent tester of direct clients (a model).

**How it showed.** After a move, `SET` and `SPUBLISH` in one packet were answered `MOVED` and 1, so subscribers read the old value. Behind `CLUSTERDOWN`, a script or transaction without keys still published.

**Cause.** A message was refused only behind the errors that stop all writes, which `MOVED` is not. Jobs without keys skipped even that test. And when a held write failed, the messages behind it were still posted.

**Fix.** While any refusal stands, a command without keys that may publish is refused too, and so is mail that was waiting behind a failed reply (`barMessages` and `judgeHeld` in `front/session/refusals.go`). It gets its home's refusal, or else the `MOVED` of the writes before it, since any node can publish. If those go to several nodes it gets `TRYAGAIN`. A script with keys on a partition that serves still runs: there is no order between partitions, and nothing says beforehand that it publishes.

**Test.** Parts of this fix and of its tests gave way to [forwarding](../forwarding.md) in a6090809. The nearest now are `TestNoMessageOvertakesARedirectedWrite` and `TestALostWriteIsNotRedirectedAheadOfMessages`.

**Cost.** A pipelined `PUBLISH` can be redirected. Nothing was measured.
