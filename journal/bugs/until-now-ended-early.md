# `--until now` exited with half of a name's partitions undelivered

**Found by** an independent tester of streams and sinks (a model).

**How it showed.** A predecessor was frozen, and partition 0 moved twice in the next 3 s. The run exited with 0 after 65 of 200 changes.

**Cause.** A process took its share for final 3.5 s after joining, even if no member list had come since. A new active gives none for a second.

**Fix.** It needs a list that it asked for after that time. A tester of clients read a second way in the code: a process that had stalled took a list of one other process for a list of itself. It now counts as joining anew.

**Test.** `TestUntilNowWaitsForAListFromAfterItsPredecessorsDeath`, `TestUntilNowAfterAStallWaitsForItsShare`.

**Cost.** Such a run lasts up to a heartbeat longer.
