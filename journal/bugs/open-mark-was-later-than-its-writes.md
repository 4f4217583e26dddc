# A mark's time was later than a write that it lacks (open)

**Found by** `TestEveryReportedMomentSurvivesAStormOfArchivers`, once, at b4416519 on busy cores. A mark had 10 keys, though the node's `TIME` after the eleventh write was at least a millisecond earlier than the mark's. A mark is still one moment, but the time that it prints is then too late.

**Two guesses, from reading.** Neither was reproduced. Both are in code that v0.4.1 has too.

1. `archiver.add` makes each mark's time later than the last one's. If another archiver has just stored a mark of the same moment or a later one, that adds time but no write.
2. `stretch.note` raises the time to that of the newest record in the mark. `BATON RESUME` goes through the partitions in turn, so if its thread is held up, another archiver's position may be logged in a late partition after a write in an early one has been acknowledged.

**To try.** Name a mark by the earliest of its partitions' times alone, and drop one that is no later than the last.
