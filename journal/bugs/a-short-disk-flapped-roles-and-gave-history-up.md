# A short disk made roles flap, and a new copy took history for lost

**Found by** an independent tester of [the fix for one full disk](one-full-disk-cost-a-name-its-history.md) (a model), and the second also by the simulator. Neither was released.

## Roles flapped

**How it showed.** The preferred active's disk was short, and a name committed every 3 s under writes. The partition had 15 to 18 handovers in 30 s, in three seeds.

**Cause.** Each trim left the name behind, so the active handed over. Each commit made that history unwanted, so the partition came back.

**Fix.** For 20 s after a name has read past what it trimmed, a copy says that it is cramped. An active that is in the plan does not hand over to it. The same run then has no handover. Saying that it lacks history would have been less code, but would also hold up its admission, and drains.

**Test.** `TestRolesStayPutWhileAFullDiskKeepsTrimmingANamesHistory`.

## History was taken for lost

**How it showed.** `P1 trim`. A name had lost its place on every copy. A new copy with a full disk logged that no other had any older history, and counted as complete. So a move could end without the history that the others held.

**Cause.** With no room, it asked only who had the name's changes. It took their refusals for refusals of all that it lacked.

**Fix.** They give up only that name's next change, and the search starts again. We first thought of just logging it as a trim for disk. That would have passed the checker, and still ended the move.

**Test.** `TestANewCopyWithNoRoomDoesNotTakeHistoryForLost`.

## A restarted copy wanted its history for ever

**How it showed.** It was found by reading. A copy trimmed a name's history for a full disk, and restarted. Once the name no longer needed that history, the copy went on searching for as long as it had no room. So an unnamed stream from before it waited, where it should get a snapshot. Nothing was lost.

**Cause.** Only memory told such a trim from history that had yet to be fetched.

**Fix.** The file `bounds` has that point too, in a second block that level 4 never writes.

**Test.** `TestARestartedCopyStopsWantingThatOnceNoNameDoes`. Its first two forms passed without the fix, since one more trim also ends the search.

## A drain never ended

**How it showed.** While one planned copy had no room for a name's history, a drain of another member waited: it had not ended after 90 s. We first left that, since the member that would leave holds the history.

**Fix.** The node reports that it has no room, and while a drained member waits, its copy gets [a stand-in, as a slow node's does](a-slow-node-held-up-anothers-drain.md). The partition has one more copy until that disk has room. Status says what the node lacks. To just let the member go would have left the history on a copy too few.

**Test.** `TestADrainEndsBesideACopyWithNoRoomForANamesHistory`, which is simulated.

**Left.** With no spare node the drain still waits. Reports have one more field, which v0.5.0 neither sends nor reads.
