# `baton recover` emptied a partition whose whole copy the operator had accepted

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The node with the accepted copy crashed in the last 2 s of the command. The partition started empty, and the command reported success.

**Cause.** The tool compared a dry run with what had been accepted, and then sent a request from which the controller chose anew.

**Fix.** The request names the accepted copies by a digest, and the controller acts on no others. The tool then looks again, and asks. A controller of an earlier release ignores the digest, so the tool also compares the result, and fails if that differs.

**Test.** `TestARecoveryKeepsOnlyWhatTheOperatorHasAccepted` and `TestRecoverFailsIfAnEarlierReleaseKeepsAnotherCopyThanWasAccepted`.

**Cost.** None.
