# One full disk cost a name the history that two replicas held

**Found by** a review of the open losses (by a model).

**How it showed.** Another program filled only the active's disk, for a few seconds. A named consumer that had been stopped then got a snapshot, and never a saved write, in three runs of three. After a move to a replica it got the write.

**Cause.** A trim for one node's disk marked the history as gone, as a set budget does for the whole partition.

**Fix.** Such a trim leaves the history wanted for as long as a name needs it, and the search for older history fetches it back. A copy with no room only asks who holds it, and an active hands over to that member (`replica/files/crowded.go`). The question is new on the wire, so all of this needs format level 5.

| Design | Outcome |
|---|---|
| Only leave it wanted (8 lines) | Built first. With the disk still full the stream hung for over 30 s. By reading, a fetch also stops later than trims start, so the two would undo each other. |
| Hand over to any member that says it has its history | Only reasoned. One that has given up says so too. And when all disks are full, each would wait for the others for ever. |
| Ask who has the newest missing record | Only reasoned. Full disks trim at slightly different points, so someone nearly always has that one, and nobody has the name's. |
| **Ask who has the changes of the name that is least far behind** | Built. A refusal by all covers every name, and each handover goes to a longer history, so they end. |
| Let the active read through a replica | Not built. It spares the handover, but is a second way to read in every stream. |
| Make `hold-history` the default | An idle name would stop all writes. |

**Tests.** `TestHistoryThatOneFullDiskTrimmedIsFetchedBack`, `TestAnActiveWithNoRoomForANamesHistoryHandsOver`, `TestARestartedCopyStillWantsWhatItsFullDiskTrimmed` and `TestANameIsToldOnceEveryFullDiskHasTrimmedItsHistory`.
On real processes the name got its write, whether the disk was freed or stayed full, and got its snapshot when all three filled. That is one run each.

**Cost.** A copy with no room asks each other copy once in 2 s. Its node is no active for that partition, and no move to it ends, until it has room or the name has read on.
If the disks of two copies have trimmed a name's changes and the third is down, the name now waits for that node, where it got a snapshot.
