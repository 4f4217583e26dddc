# An import missed what a group tells no replica

**Found by** an independent tester of moving in (a model). The counts of deliveries were a known limit.

**How it showed.** The import exited with 0, with a pending entry that `XDELEX DELREF` had ended, too few deliveries, or without a consumer that had no entry yet. `--verify` saw only the first.

**Cause.** A primary replicates none of those.

**Fix.** If the source may have run such a command, the import ends by comparing every group, and copies the streams that differ. `--verify` compares consumers and deliveries. Redis 8's ids for dropping repeats are still left behind: Baton has nowhere to keep them, and refuses the `XADD` that would use them.

**Test.** `TestImportFindsWhatGroupsTellNoReplica`.

**Cost.** The cutover of a source that uses groups takes a scan of its keys, a reading of the pending entries, and those copies. Not measured.
