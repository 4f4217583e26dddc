# A voter with under 8 MiB free waited once its reserve was used

**Found by** the author of [an earlier fix](full-disks-stop-the-voters.md) (a model), and then shown in the simulator.

**How it showed.** With 4 MiB free, a voter saved changes until both its reserve and that room were gone, and then took no more part.

**Cause.** A fresh Raft file had to fit with its whole reserve beside the old one.

**Fix.** When the reserve cannot hold the next change, the fresh file is written without one, and gets its reserve from the room that the old file leaves. The file's real size now says how much is left, so a reserve that could not be made is tried again at the next write.

**Test.** `TestAVoterWithNoRoomForASecondReserveRenewsItsOwn`.

**Cost.** One more sync for each such renewal.

**Still open.** The disk must have room for one map: `TestKnownIssueAVoterWithNoRoomForOneMapWaitsOnceItsReserveIsUsed`. Writing over the file in place could lose a vote in a crash. Two files that take turns would do, but that changes the folder's format.
