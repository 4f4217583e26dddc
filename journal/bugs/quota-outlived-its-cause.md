# A learnt quota outlived its cause

**Found by** a reading of the code (by a model), and then shown on a simulated disk.

**How it showed.** After a passing lack of inodes, or a quota that was lifted, a node took writes again. But until its next restart it saw only a few journals' worth of free room. So it was given few new copies, and trimmed history that named consumers had not read.

**Cause.** A probe that succeeded raised the learnt quota by one journal's size, and probes stopped once that was out of the way. Nothing ever cleared it.

**Fix** (`keeper/room.go`). A probe that succeeds clears it, as a restart does.

**Rejected.** Larger probes, to tell a raised quota from a lifted one. On a file system that cannot reserve space they would write zeros for minutes, on the checkpoint thread.

**Test.** `TestAQuotaIsForgottenOnceItsCauseHasGone`.

**Cost and limit.** A quota that was only raised is learnt again by hitting it. Probes run only while it is in the way, so one that is lifted after much has been deleted is noticed when the folder has grown again.
