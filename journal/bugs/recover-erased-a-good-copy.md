# `baton recover` erased the last good copy, or found nothing to do

**Found by** an independent tester of roles and recovery (a model).

**How it showed.** One of three nodes was stopped, and so dropped from the sets. The other two lost their disks. `recover` started every partition empty, and the intact copies were refilled from those.
Separately, a `recover` straight after a forced vote said that no partition needed it, while a third of them waited.

**Cause.** Only nodes that the set named reported their copies. And the controller answered from what it knew at that moment, when a new one still takes lost nodes for live.

**Fix.** Any node that holds a copy of a partition with no live member reports it. An ordinary recovery ignores those reports, and a forced one takes the best of all.
The controller holds the request until every node that is up has answered a probe from a map that shows who is down. Unless a member has a sound copy, the table names every node that is down.
A node also removes a copy that it no longer needs only while all members run, by a map from after its own start.

**Tests.** `TestForcedRecoveryKeepsTheCopyOfAFormerMember`, `TestForcedRecoveryWaitsUntilEveryNodeHasLookedAtItsCopies`, `TestNewControllerJudgesTheLostNodesBeforeItRecovers`,
`TestACopyOutsideTheSetIsOfferedAndKeptWhileNoMemberIsLive`, `TestTwoEmptyDisksWaitForRecoverWhichKeepsTheThirdCopy`.

**Cost.** `recover` takes a round of probes more, and up to 3 s under a new controller. Reports have one more field. Not measured.
