# One stall of a shared disk put off every candidate

**Found by** a simulation of [the storms at sixty nodes](storms-at-sixty-nodes.md) (by a model).

**How it showed.** All disks stalled for 2.3 and 2.5 s during handovers. There was no controller until 6.1 and 6.8 s, and the partitions that were being handed over waited as long.

**Cause.** A voter puts off its candidacy by three times its last slow write, so that the election which it has just answered can end. It did so after any write. When the stall had caught all of them saving a command, all waited, and for nobody.

**Fix.** Only a write that began with no leader puts off the turn. After any other, the turns start from its end. Without that, all were overdue at once, and three or five nodes could still take 2.1 s.

**Test.** `TestAControllerIsElectedSoonAfterEveryDiskHasStalledOnce`: three nodes have a controller under 5 ms after the stall, where it took 2.3 s.

**Cost.** If the disks stay slow, the first election may be cut short, as one that follows no write can be.

For 10 s the stall still lengthens the voters' other waits, by up to 3 s.
We tried counting a slow write only if one of the two before it was slow too. Elections on disks that had really turned slow then took up to 4.8 s, against 3.6, so we took that out.
