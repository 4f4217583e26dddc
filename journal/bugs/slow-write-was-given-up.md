# A pop that was only slow lost its element, and a starved gateway gave `UNKNOWN`

**Found by** the fleet's surges, and by an independent tester of clients (a model). New simulator seeds found the fault in the first fix.

**How it showed.** With no fault, 400 workers each popped a job of 1 MB over a link of 1 Gbit/s. About 21 got `UNKNOWN`, and those jobs were gone. A gateway on a starved core gave 813 `UNKNOWN`s in 12 s.

**Cause.** A gateway gave a write up at its timeout, even if it had only just sent it, or the answer was arriving. No window can foresee a reply's size. A node handed large pops back only if one partition had 32 MiB of them.

**The first fix** awaited a pop for as long as its link delivered late answers. A delayed link does that too, so 2 of 900 seeds broke `P8 prompt`.

**Fix.**

- A node hands back writes with large replies once they have waited for 200 ms. The gateway refuses those that have less time left than that took.
- A pop that was sent late, behind commands of its connection that were answered, gets its timeout from its turn, as P8 allows. That adds at most half a timeout. Other writes get that only after a standstill, since their clients might give up first and send them again.
- One whose time runs out while its gateway stands still gets a tenth of the timeout afterwards.
- A write that may have popped, now also a script or transaction, is awaited past the timeout only while large replies fill its link.

**Result.** In three runs of that burst beside 60 other writers, all 400 pops had their answer in 1.7 s, and nobody got `UNKNOWN`. Without the node's part, 5 or 6 of the other writes did. The starved gateway gave none in two runs of 30 s.

**Tests.** Those of the gateway's `slowness_test.go`. The first form took an idle gateway for one that had stood still, which `databases` seed 5 showed.

**Cost.** Over half of that burst is refused as `Overloaded`. A pop that is awaited past the timeout may outlast its client's.

**What is left.** A link that cannot carry its node's 8 MiB of unsent replies within the timeout still leaves the writes behind those in doubt, as does a node that suddenly gets that slow. No gateway can keep both promises there: once a write has left and no answer has come by the timeout, a run in which it was applied looks like one in which it was not.
A build that awaited them gave no `UNKNOWN` in 12 s on a starved node, against 38,717. But its slowest pipeline took 8.3 s, against 3.8, and 2 of 100 seeds broke `P8 prompt`.
`TestKnownIssueANodeThatSuddenlyGetsSlowLeavesWritesInDoubt` shows the slow node.
