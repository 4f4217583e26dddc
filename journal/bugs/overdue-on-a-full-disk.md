# On a full disk a deleted value outlived `history-age`, with no warning

**Found by** an independent tester of disks (a model).

**How it showed.** Another program filled the disks, a key was deleted, and after three times the age its value was still in every snapshot. Status said that the disks were full, and nothing of history.

**Cause.** Only segments were checked for their age, and the delete never reached one. Status also showed a node's limit in place of its warning about history.

**Fix.** A record that a checkpoint could not write counts too, and status shows both.

**Still open.** The value stays until there is room for a new snapshot. The old one cannot go first, since it is the copy's data.

**Test.** `TestADeleteThatAFullDiskKeepsInTheJournalBecomesOverdue`.
