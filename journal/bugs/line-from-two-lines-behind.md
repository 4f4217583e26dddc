# A recovery from a map that was two recoveries old got lower epochs

**Found by** a developer, by reasoning, and then shown on the real program by an independent tester of the controller (both models).

**How it showed.** A node was down through two forced votes, and the cluster was then recovered from its map.

- If a node with the newer copies was up, `baton recover` never finished.
- If it was started afterwards, it was never refilled. If it had only been paused, it also stopped a partition.
- At the next recovery its copies won. Writes that had been acknowledged since were erased, and values that had been given up came back.

**Cause.** A line that follows a known one leaps 131,072 epochs, which is 36 hours of the clock. One that knows of neither goes by the clock alone, and so is lower.
A copy ignores lower epochs than it has seen, and a forced recovery ranked logs by their epochs alone.

**Fix.** No formula can do it: a line that knows nothing has only the clock, and 32 bits leave no room for a leap each second. So the cluster goes by what the copies show.

- On entering a line, a node reports any seal that is past its map. The controller then takes every partition past it, with the same roles (`controller/ahead.go`).
- An active's `Open` says which map began its epoch, and a node ignores one from before its line. Otherwise a woken active could overwrite members, and the skip would let them serve.
- A forced recovery passes over a log that had a recovery of its own, and ended before another log's last recovery.

**Tests.** `TestRecoverByAMapThatIsTwoRecoveriesOldKeepsTheNewerCopies`, `TestANodeThatReturnsFromTwoForgottenRecoveriesIsRefilled`, `TestCopiesFromTwoForgottenRecoveriesWinNoLaterOne`,
`TestACopyFollowsNoActiveOfAnEarlierLine`, `TestEpochsSkipPastThoseOfAForgottenLine`.
The simulator's family `recovery` also passed 600 seeds in a build that gave each line a random first epoch.

**Cost and limits.** The skip is one role change for every partition. Reports and the map's commands have new optional fields. A cluster that has never had a restore or recovery runs none of this.
The last rule compares the steady clock at two recoveries. It picks the older copy if the clocks were set back by more than the time between them, and no node at the second had a record from the first.
Drafts of format 3 from before this fix send no index in `Open`. To upgrade from one after a forced vote, stop all nodes at once.
