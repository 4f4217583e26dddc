# Voters waited for ever for a removed node

**Found by** a reading of the journal (by a model), and then shown on real processes.

**How it showed.** One of three nodes was removed and exited, while a cut kept the commit from another. The controller then lost its disk. The two that were left elected nobody.

**Cause.** The survivor had logged the removal, but could not know that it was committed, so it needed the removed node's report. Doing without that would be unsafe: the removal might have failed,
and that node hold the only copy of later entries.

**Fix.** The controller follows the removal of a voter with one more command. Whoever logs that learns of the commit. Only then does the node exit, and `baton remove` return.
A node that is dead already cannot report, so until the command returns it counts as a failed voter.

**Test.** `TestARemovedVoterStaysUntilTheOthersCanDoWithoutIt`.

**Cost.** One more command for each removal, and an optional field in the map and in commands.
