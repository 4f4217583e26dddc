# An upgrade was finished over an old gateway that was paused

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A gateway of v0.3.0 was paused for 6 s, and `--finish` exited with 0. Its clients then got `UNAVAILABLE`.

**Cause.** A node listed only the gateways that had reported within 5 s.

**Fix.** One of an older level is listed for as long as its link lasts.

**Test.** `TestTheOldestReleaseIsRefusedOnceTheUpgradeIsFinished`. It used the bug to have the finish meet an old gateway, and now sends a report in its name for that.

**Cost.** If an old gateway's machine vanishes, the finish waits about a minute for its link to end.
