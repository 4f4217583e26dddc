# A third node's pause ended a hold early after a restart of all

**Found by** the simulator, as `transactions` seed 9300298 at 1114da39.

**How it showed.** One node was paused for 217 ms with its clock stopped. A second was killed during that, and the rest just after. When they were back, a key with 1,447 ms to live expired 190 ms early.

**Cause.** The active measured its stop by the paused node's stopwatch. It had read that after the pause, and the second node before, and had counted on from there. So the pause passed for part of the stop.

**Fix.** A stopwatch whose readings are in that order proves nothing if another contradicts it. A first version forgot drift in that comparison, and added 1.2 s to a life in an existing test. A pause still cannot be seen if drift could explain it, or if the two nodes have no other stopwatch in common.

**Test.** `TestAPauseOfAStopwatchIsNoPartOfTheStop`, and that seed.

**Cost.** Where stopwatches disagree and the machine's own count is too low, lives can be longer by their difference.
