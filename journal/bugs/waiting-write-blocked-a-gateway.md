# On a full disk, one waiting write stopped a gateway's reads and deletes

**Found by** an independent tester of the fixes for full disks (a model).

**How it showed.** With the journal half used, three clients of a gateway kept sending `EXPIRE`. Nine in ten of the other clients' reads of that partition failed, and eight in ten of their deletes. One message of a saved transaction, which is sent until it is taken, did so for good.

**Cause.** Such a write waited 4 s for room, and a link runs a partition's requests in order.

**Fix.** If no trim is on its way, a gateway's write gets `OOM` at once, as a `SET` does. A message that is owed is taken, as a delete is.

**Tests.** `TestHeldHistoryLeavesRoomForDeletesAndForgetting`, `TestAnOwedMessageIsTakenByAJournalThatIsHalfFull`.

**Limit.** In the journal's last quarter there is no room to log even a refusal, so writes wait there, and hold up the link.
