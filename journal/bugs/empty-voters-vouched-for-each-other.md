# Two empty disks took the cluster back without a word

**Found by** an independent tester of roles and recovery (a model).

**How it showed.** One of three nodes was killed, and the other two took more writes and lost their disks. Once all three were started the cluster was healthy, without those writes and without `baton recover`.

**Cause.** Each empty voter counted the other's report, which covers nothing. So the survivor's old map passed for current, and in it the survivor was still a member.

**Fix.** A voter that joins again with an empty folder notes that in its Raft file. Its report counts only once it has had enough reports itself. If all voters have reported and they are still too few,
waiting gains nothing, so they start a [new line of maps](../lines-of-maps.md), in which every partition waits for `baton recover`.

Two voters that lost only their Raft files still passed unnoticed, and the simulator's family `recovery` forked the map that way. Taking any missing file as the sign failed: a voter that has just been added had none either,
and one bad disk beside it then needed an operator. So every node now writes the file when it joins, and a voter that finds none, or cannot read its start, has lost it.

A tester of the operator's tools then lost the writes again, in one round of four. A node counted as emptied only if the directory that it was given showed it as a voter, and a seed that had just started gave an old one.
Now any node counts that joined in an earlier boot.

**Tests.** `TestEmptiedVotersThatAreGivenAnOldDirectoryStartANewLine`, `TestEmptiedVotersDoNotVouchForEachOther`, `TestEmptiedMajorityStartsANewLine`, `TestTwoEmptyDisksWaitForRecoverWhichKeepsTheThirdCopy`.

**Cost.** After a power cut with one empty disk, the others may vote one round of reports later. Not measured. The Raft file has a new optional field.
