# A restart of all members ended a hold early

**Found by** a reading of the journal (by a model), and then shown on real processes.

**How it showed.** Moves had left a partition 207 ms behind its node's clock. After a restart of all nodes, a seat that was held for 5,000 ms went to another shopper at 4,796.

**Cause.** The lag was only in memory, so a restarted active jumped forward to its node's clock.

**Fix.** An active that has heard no predecessor assumes the largest lag that can be left: 250 ms, less what would have been made up since the log's last record.
Keeping the real lag in the branch record would be exact, but changes a format for a lateness that is allowed anyway.

**Test.** `TestARestartOfAllMembersEndsNoHoldEarly`.

**Cost.** For up to 50 s after such a restart, a partition's time is up to 250 ms behind, so earlier keys and times of day expire that much late.
