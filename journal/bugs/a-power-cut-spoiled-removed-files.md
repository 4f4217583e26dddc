# On ext4 with `data=writeback`, a power cut brought removed files back spoiled

**Found by** an independent tester of the core (a model).

**How it showed.** A cut just after a trim left three nodes waiting for `baton recover`, and cost a lone node a partition's keys. With `discard` it happened in 10 runs of 10. v0.4.1 has it too.

**Cause.** That mode discards or reuses a file's blocks before its removal is durable. A trimmed segment or a replaced snapshot came back under its name, with other bytes, and was rightly taken for damage.

**Fix.** A file that is removed or replaced is held open until its folder has been synced. That is done in the node's one way to its disk, and for an archive's folder and the stored settings.

**Test.** `TestAPowerCutBringsNoRemovedFileBackSpoiled`, on a real ext4.

**Cost.** One more sync of the folder for each file that is removed or replaced. An independent tester of the fix (a model) measured it with 40 ms more for each sync, 512 partitions and a `history-budget` of 64 MiB. A round of snapshots took longer, so the folder peaked at 656 to 664 MiB, against 421 before. With fast syncs both peaked at 262.

Holding the replaced files until the round's own sync would save that, but keep every old snapshot's room and descriptor meanwhile. It was not tried.
