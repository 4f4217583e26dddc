# Two empty disks took the cluster back without a word

**Found by** an independent tester of roles and recovery (a model).

**How it showed.** One of three nodes was killed, and the other two took more writes and lost their disks. Once all three were started the cluster was healthy, without those writes and without `baton recover`.

**Cause.** Each empty voter counted the other's report, which covers nothing. So the survivor's old map passed for current, and in it the survivor was still a member.

**Fix.** A voter that joins again with an empty folder notes that in its Raft file. Its report counts only once it has had enough reports itself. If all voters have reported and they are still too few,
waiting gains nothing, so they start a [new line of maps](../lines-of-maps.md), in which every partition waits for `baton recover`.

A missing Raft file is not taken as the sign, since a voter that has just been added has none either. One bad disk beside it would then need an operator.

**Tests.** `TestEmptiedVotersDoNotVouchForEachOther`, `TestEmptiedMajorityStartsANewLine`, `TestTwoEmptyDisksWaitForRecoverWhichKeepsTheThirdCopy`.

**Cost.** After a power cut with one empty disk, the others may vote one round of reports later. Not measured. The Raft file has a new optional field.
