# On a full disk a deleted value outlived `history-age`

**Found by** an independent tester of disks (a model).

**How it showed.** Another program filled the disks, a key was deleted, and after three times the age its value was still in every snapshot. Status said that the disks were full, and nothing of history.

**Cause.** A value goes only after a checkpoint and a new snapshot, and the node had only counted on their room, not held it. Only segments were checked for their age, and the delete never reached one. Status also showed a node's limit in place of its warning about history.

**Fix** (`keeper/spare.go`). With a limit on age, the node holds the snapshots' room and a sixteenth of the journal's size in a file. It removes the file for a write that may need that room, and makes it again afterwards. The file stays within an eighth of a journal of that size: a larger one hid from the node that its disk was full, as an independent tester (a model) found. It is made afresh now and then, since the simulator copied a history file over it, and nothing removed that. If history is overdue all the same, status says so beside the limit.

**Tests.** `TestADeletedValueLeavesAFullDisk`, `TestTheSpareFileHidesNoFullDisk`, `TestTheSpareFileKeepsNoStrayBytes`, `TestADeleteThatAFullDiskKeepsInTheJournalBecomesOverdue`.

**Cost.** With `history-age`, the folder is larger by that file, which is allocated and not written. Without it the file is small, and serves [another purpose](starved-node-heard-no-deletes.md).

**Limit.** A program that takes every byte as soon as it is freed gets the file's room too, and the value then stays, with the warning. The old snapshot cannot go first, since it is the copy's data. `e2e/known/deleted_value_outlives_its_age.py` shows it.

**Tried.** A prototype kept two more spare files, and renamed them into place as the next segment and the next snapshot, so that their room was never free. It passed that case, in which one partition changes. With deletes in all of 16 partitions, 9 or 10 snapshots kept the value in each of three runs, against 16 without it: the room of each old snapshot still has to be freed and taken again. Recycling that file instead would overwrite it under its readers, and no two snapshots are of one size. It was not kept.
