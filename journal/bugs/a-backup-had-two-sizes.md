# A backup had two sizes

**Found by** [a newcomer's trial](../newcomers-trial.md) (by a model).

**How it showed.** `baton backup` printed 20 KiB for a backup that `--verify` and `restore` called 179 B.

**Cause.** The first summed the snapshots' files, without the records after them. The others summed the bare keys that they had worked out.

**Fix.** All print what the snapshots and those records take in their place.

**Test.** `TestABackupOfAFullDiskHasEveryKeyAndOneSize`.

**Cost.** None.
