# An import forgot a second primary that fell silent

**Found by** an independent tester of moving in (a model).

**How it showed.** A detached replica took a write, and was paused for 3 s. The import exited with 0 without that write.

**Cause.** Each survey judged only the servers that answered it.

**Fix.** A second primary that has been seen with writes is remembered until it becomes a replica or the only primary. The import then catches up afresh. A first try did not, and ended as soon as the two had changed places.

**Test.** `TestImportRemembersASecondPrimaryThatFallsSilent`.

**Cost.** If such a server is shut down for good, the import exits with 1. `--verify --seal` can then still seal Redis.
