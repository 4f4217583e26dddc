# A node at its disk's limit could deadlock

**Found by** an independent tester of disks (a model), in three forms.

**How it showed.**

- On default settings, writes that add no data, such as `RENAME`, and expiry went on at the limit. Checkpoints took the room that a snapshot needed. With no snapshot there was no trim, with no trim no checkpoint, and then the journal was full. Not even `DEL` worked, also after a restart.
- With `hold-history` the same writes filled the disk and the journal. The commit or `baton forget` that would have allowed a trim had no room.
- Under a quota, history was never trimmed for the disk, and writes were refused for good.

**Cause.** The reserve was only a threshold for commands that add data. Nothing kept other writes, or checkpoints, out of it. And every rule went by `statfs`, which does not show a quota.

**Fix** (`keeper/room.go`). A checkpoint that would take the snapshots' room waits for a trim. At the limit, once half of the journal is used, only deletes go on, and its last quarter is for commits and role changes. Other writes wait. While checkpoints wait, a snapshot is rewritten as soon as its copy has shrunk a little, which gives back what expiry has logged.

If a checkpoint finds no room although `statfs` shows plenty, and a probe file does not fit either, the folder's size counts as its quota. Later probes notice if that is raised.

Refusing a list of commands was the first plan. But a refused numbered write logs its reply, and a read logs an expiry, so only a limit at the journal covers everything.

**Tests.** `TestACheckpointLeavesTheRoomThatATrimNeeds`, `TestHeldHistoryLeavesRoomForDeletesAndForgetting`, `TestHistoryIsTrimmedForAQuotaAndGrowsOnceThatIsRaised`.

**Cost and limits.** This fix [kept one full disk from being failed over](one-full-disk-stopped-reads.md), until that was fixed too. At the limit, writes that add no data can wait and get `TRYAGAIN`, where they used to run until the deadlock. Heartbeats carry two more limits. A quota is learnt only when it is first hit, so if the snapshots that a trim needs do not fit then, keys must be deleted or the quota raised.

`TestKnownIssueAQuotaThatLeavesNoRoomForASnapshotStopsTrims` shows that. By then history holds the only record of the changes since the last snapshot, so none can go first. Nothing tells a node of a quota before it is hit, so it would have to keep the snapshots' room allocated at all times. That was not built.
