# A live import deleted the last copy of data

**Found by** a reading of the journal (by a model), and independent testers of the operator's tools (models).

**How it showed.** An import that was left running emptied Baton when its source was flushed or restarted empty, the keys of Baton's own clients included, and exited with 0.

**Cause.** It behaved as a replica does: a flush, or any new snapshot, first deleted every key of the shard's slots.

**Fix.** Unless `--mirror` is given, the import stops before its first deletion or overwrite if the stream has a flush, or if a new snapshot is of another history, lacks writes that Baton has, follows a flush (by the source's `commandstats`), is empty, or would replace keys that the import did not write. A snapshot of a source that has lost nothing is still loaded anew, but over the old keys, and those that it lacks go only once all of it has come. Stopping at every new snapshot would be simpler, but with Redis's default backlog any broken link needs one, and everybody would pass the flag. A limit on the share of keys to delete was also thought through and dropped: it misses the flush of a small database. Three tests of flushes and lossy failovers pass `--mirror`, and check what they did before.

**Test.** `TestImportKeepsWhatItsSourceLoses` and `TestImportLoadsAnewAndRepeatsAFlushWhenItMirrors`.

**Cost.** The table of marks takes up to 128 MiB in place of 64, and a second load up to 40 bytes for each key. A key from elsewhere is told by a hashed bit, so a lone one is missed once in 268 for each million imported keys. A failover that loses writes stops the import. A live import of 300,000 keys ran at 152,000 strings and 98,000 hashes a second, against 155,000 and 110,000 at 70cda98 (medians of three, on four cores of a very busy machine).

**Later.** A tester of this fix (a model) flushed the source while the link was down, and restarted it, which zeroed its count of flushes. A new snapshot from another process than the last link's now stops the import too. The same test has that case.
