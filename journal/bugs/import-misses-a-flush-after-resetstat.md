# An import missed a flush if the source's counts were then reset

**Found by** an independent tester of the import (a model).

**How it showed.** `FLUSHALL` and `CONFIG RESETSTAT` both came within the import's lag. It deleted the keys that it had to copy from the source, and only then stopped. If its link was down meanwhile, it loaded the source anew and deleted all that the flush had taken.

**Cause.** It [learns of a flush](import-copied-from-beyond-a-flush.md) from the source's count of them, and 0 equals 0.

**Fix.** A reset counts as a possible flush. Each look at the counts also sends `COMMAND COUNT`, which applications do not, so a count of those that has not risen shows a reset. Copying then waits until the stream has caught up.
Likewise each new link adds one to the source's count of syncs, and without that the import does not load a shard anew. Another tester (a model) made that one up with a backup, so the count of looks must have risen too.

**Rejected.** A fall in `total_commands_processed`: after an earlier reset it is small, and a busy source passes it again within the lag. Putting off the first copy of every link, to save a command, failed `TestImportFollowsAFailoverThatLosesWrites`.

**Test.** The cases with a reset in `TestImportCopiesNothingFromBeyondAFlush` and `TestImportKeepsWhatItsSourceLoses`.

**Cost.** After a `CONFIG RESETSTAT`, an import that must load a shard anew needs `--mirror`.
