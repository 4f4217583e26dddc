# One partition kept `baton lost` from printing the others

**Found by** two independent testers (models).

**Symptom.** It printed nothing if one partition was down, had trimmed some lost writes, or had changed roles 256 times in the new primary. The next step of failing back wipes those writes.

**Cause.** It stopped at the first error, and found each fork only in the failover logs.

**Fix.** It prints all that it can, including what is left of a trimmed partition. It then names the other partitions with their causes, and exits with an error. Where the failover logs no longer show a fork, it takes the mark from the successor's map.

**What remains.** A set `history-budget` outranks the standby's hold, so an old primary that serves on can trim its own lost writes, in all partitions. Those are named, and cannot be printed.

**Test.** `TestLostListsAllThatItCanAndNamesTheRest` and `TestLostFindsAForkThatTheFailoverLogsNoLongerShow`.

**Cost.** None.
