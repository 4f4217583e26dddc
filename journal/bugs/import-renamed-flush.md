# A live import passed over a renamed flush

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a `FLUSHDB` under another name, the import exited with 0 and the flushed keys.

**Cause.** Any unknown write that named no key was passed over.

**Fix.** `COMMAND INFO` gives such a command's own name, and it is treated as that. One that is still unknown calls for a new snapshot, unless it is one on functions or search indexes. So does a script that names no key, as Redis 4 sends them.

**Test.** `TestImportKeepsWhatItsSourceLoses` and `TestImportLoadsAnewAndRepeatsAFlushWhenItMirrors`.

**Cost.** A module that replicates some other command without keys has its shard loaded anew each time.
