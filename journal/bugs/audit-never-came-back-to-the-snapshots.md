# An archive's audit never came back to the snapshots

**Found by** a reader of the audit (a model).

**How it showed.** Only in a test: a damaged snapshot went unnoticed for as long as the archive grew by over 64 MiB in ten minutes.

**Cause.** Each round read 64 MiB further along a list that grew faster than that.

**Fix.** A round also reads as much as has been added since the last.

**Test.** `TestAnAuditReturnsToTheSnapshotsOfAnArchiveThatGrowsFast`.

**Cost.** An archiver reads as many bytes from its store as it writes.
