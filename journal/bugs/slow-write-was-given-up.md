# A pop that was only slow lost its element, and a starved gateway gave `UNKNOWN`

**Found by** the fleet's surges, and by an independent tester of clients (a model).

**How it showed.** With no fault, 400 workers each popped a job of 1 MB over a link of 1 Gbit/s. About 21 got `UNKNOWN`, and those jobs were gone. A gateway on a starved core gave 813 `UNKNOWN`s in 12 s.

**Cause.** A gateway gave a write up at its timeout, even if it had only just sent it, or the answer was in its socket. No window can foresee a reply's size, or a machine's sudden slowness.

**Fix.** A pop that has been sent is awaited past its timeout while its link delivers late answers. Any write but a transaction across partitions is, while the gateway itself runs late. Silence is no such sign, and none counts after a fault that the gateway has seen.

**Tests.** `TestAPopThatIsOnlySlowGetsItsElement` and `TestAGatewayThatRunsLateLeavesNoWriteInDoubt`.

**Cost.** Such a write is answered late, so a client may give up first and send it again.

**What is left.** A slow node or link still leaves other writes in doubt, among them scripts and transactions that pop, and a pop whose link completes no answer before its timeout. `TestKnownIssueAWriteThatIsOnlySlowIsLeftInDoubt` shows it.

**What was tried.** A build awaited all those too. A starved node then gave no `UNKNOWN` in 12 s, against 38,717, in one run each. But its slowest pipeline took 8.3 s, against 3.8, and 2 of 100 simulator seeds broke `P8 prompt`. With transactions across partitions, and after faults, 6 or 7 of 40 did. No gateway can keep both promises: once a write has left and no answer has come by the timeout, a run in which it was applied looks like one in which it was not.

The code that was not kept is [a patch](../patches/await-slow-writes.patch).

What was kept breaks `P8 prompt` too, more rarely. At eb9cd505, 2 of 900 seeds answered a pop up to 150 ms late, at a timeout of 200 ms: 8400014 of `transactions` and 8400127 of `sweeps`. The rule is unchanged. The fix stays, since a lost element is the worse bug.
