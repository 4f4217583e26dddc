# With one of three nodes dead, a restarted one cannot vote

**Found by** a reading of the promises (by a model), and then shown on real processes.

**How it shows.** One node of three is killed, and another restarts on its own good disk. A majority is connected, yet there is no controller and nothing serves until the third returns.

**Why no fix is possible with three voters.** Call them A, which is dead, B, which restarted, and C. Take two histories:

1. Nothing happened while C was briefly cut off, and B's disk is current.
2. While C was cut off, A and B committed a map without it and saved writes. B then came back on an older disk, from just before that.

B and C hold the same bytes in both, and hear the same things. So whatever lets them serve in the first loses saved writes in the second, with one bad disk, which [is promised](../../docs/promises.md#what-they-all-assume) to be safe.

**What was considered, and not built.** B could keep its last term and index somewhere else as well, such as `/run`, and vote at once if they match. That is only a second disk: a restored virtual machine brings back both, and a container or a reboot has neither.

**Fix.** B and C [take A's vote](../dead-voters.md) as soon as they know it to be dead.

**If A is only silent,** that takes a minute. After a restart within it, start A. Or run `baton recover`, which accepts the second history's loss. Four nodes have no such wait, and five bear one dead and one restarted.

**Test.** `TestABareMajoritySurvivesRestartsWhileTheOthersAreDead`. For a silent node, `TestARestartedVoterBlocksAnElectionAndStatusSaysSo` requires status to say why.
