# Four ways in which an archive fell short

**Found by** its author (the first two) and an independent tester (a model). `e2e/archive_limits_test.go` tests the fixes.

## Without its newest marks, it passed for an older archive

Objects name only older ones. So the newest mark now has a witness, an empty object that is named after it, and a restore without `--at` insists on both.

| Witness | |
|---|---|
| The next mark's bundle | The first version. It is deleted along with the marks. |
| One object that is overwritten | A stalled writer can put an old value back. |
| One for each mark | Deleting the newest of everything leaves a whole older archive again. |
| The cluster | It is gone when it is needed. It does serve as one for an archiver that starts. |
| **One for each mark, which deletes the last** | Built. A mark is reported only after that. |

No earlier state of the store is then a subset of a later one, so no deletion leads back to it.

A second reader found three holes in that. The witness stayed with the older of two forks. A stalled writer reported a late mark with a low number, which a restore passes over. Both were shown only in a unit test.
And `--at` went to an older mark, with no error, if those near its time had been deleted. So each whole mark has the time of the one before, and the mark after the moment must follow the one that is chosen.

**What cannot be found.** Put every object back as it was at some earlier time, the deleted witness too. The store is then, byte for byte, the one that a cluster destroyed at that time would have left.
A restore must succeed for that cluster, and has only the store to go by, so it succeeds for both. It prints the time that it goes to. `e2e/known/archive_put_back.py` shows it.

## A short history gave it no mark, and filled its store

The records were first read once all snapshots were taken, so the history had to last for a whole set. Renewals never had that need, since marks go on beside them.
So the first set is now a renewal too: marks begin at once, and are *early* until it is whole. Taking only the trimmed partitions again was the first idea. It still needs luck, as another can be trimmed in each round.

A set that a gap cuts off is deleted at once. No later mark can need it, because every process follows the fork whose snapshots began last. A stalled one that completes the set withdraws its mark.
If it dies just before that, a restore names a missing object, and `--at` still works.

## A new database had no hold

Only the archiver placed holds. Now the map lists the archives, and a database's first active logs their holds right after its branch record. Creating all 15 databases with the archive would have been simpler, at the cost of 45 idle copies.

## Two archives at one path shared a hold

The name was made from the path. It is now random, and kept in the store. With no conditional writes, two processes can each choose one, so they agree afterwards: the first in a listing wins, and the others are released.
A copy of a folder has its original's name. It gives that up if the cluster knows a mark under it that the copy lacks.
At first only a later mark counted, so two copies that started together shared a name for ever. Now each compares the cluster's mark with its own at every mark.
