# A paused node's reading made a later stop seem longer

**Found by** the simulator: a seed of `transactions` under `P6 expiry`, once a new workload had reshuffled it.

**How it showed.** A partition had one copy, and its node restarted twice within two seconds. A key that was set between the restarts expired about 80 ms early.

**Cause.** Another node had been paused for 233 ms with its clock stopped. It went on counting dead runs' stopwatches by that clock, so what it passed on was 233 ms behind, with a narrow round trip.
The restarting node saved such a reading. At its next start a peer showed a true one, and the difference passed for part of the stop. That vote overruled the machine's own uptime, which was right.

**Wrong guess.** That the node had carried the error over its own first stop, which it had undercounted. Widening the readings that it carries changed nothing, since it had also been handed the bad one directly.

**Fix.** Votes add to the machine's count only if it has restarted, and its wall clock is behind the cluster's time. They can still take from it.
Capping every vote at the cluster's time lengthened a life by 1.2 s in `TestARestartAmongStrangersKeepsLifetimesHoweverFarClocksHaveDrifted`, where the clock had drifted ahead.

**What is left.** If the machine has restarted with its wall clock behind, the votes are all that there is, and such a reading can still add its pause. Ignoring them would lengthen lives by as much as the clock is behind, so the manual states it among the limits.

**Test.** `TestAReadingThatIsBehindMakesNoStopLonger`.

**Cost.** A pause that stops a machine's uptime while its node is stopped lengthens lives by that pause.
