# After a restore or a trim, the way back deleted keys that only Redis had

**Found by** the authors of [two](way-back-looked-for-foreign-keys-only-once.md) [earlier](older-file-emptied-redis.md) fixes, as limits (models).

**How it showed.** Another program wrote a key to Redis while no way back ran, and a restore took some changes back. The way back deleted the key, and exited with 0.
So it did with the keys that `import --replace` had deleted in Baton, once those deletions had been trimmed.

**Cause.** Such a key looks like one that an application deleted, or that the restore took back, and the way back gave it the benefit of the doubt. But in each of these cases Redis may have the last copy.

**Fix.** The last search before a partition is erased stops at any key that the cluster lacks, unless the history goes on from Redis's place. `--mirror` deletes them.
At first each partition was judged as its rollback arrived, and a way back that ran through a restore stopped with 8,600 of 67,365 keys erased. A run's first such search in each cluster covers every partition that is cut off.
The exception keeps a kill harmless: a run that dies between a snapshot's end and its commit gets another snapshot, and Redis then only lags.
At first a place at the trim point never counted as going on. But a node's snapshot is often of that very point, and repeated kills under load stopped the way back. So a place notes its cluster's id, which a restore changes.
A tester (a model) found that a new name with `--from snapshot` deleted the very key that a refusal had named. The ledger notes it, so a successor needs `--mirror` too.
That tester also restored the cluster in the middle of a snapshot, whose keys were then deleted unjudged. A snapshot from another cluster is judged too.
A later tester's script (a model's) showed that a way back of one database that ran on through such a restore still deleted them, since it went by the cluster's old id. It asks for the status first.
Another (a model) ran `baton recover` in the middle of a snapshot, and lost the 999 keys that it had brought. A place notes the partition's last recovery, and a later one stops the way back.

**Rejected.** A list of every key that the way back has written would tell foreign keys from its own, but would double the keys in Redis, and would not help after an import.

**What remained.** Values are not compared, so a restore still takes back changes to the keys that both sides have. After a second trim, some partitions may have been erased by the time of the error.
A flush, a new name with `--from snapshot`, and a snapshot that is repeated after a kill still delete a foreign key that no search has come to.
After a flush, every key in Redis is one that the cluster lacks, so only that list could tell.

**Tried for the flush.**

- A build stopped at a flush unless it had `--mirror`, or Redis had no key that the cluster lacked. That kept the foreign key, but stopped at every ordinary flush too, and four of the eight tests of the way back that flush failed.
  An application that clears a cache would need `--mirror` for good, which turns off the guards for restores too. It was dropped.
- Redis's idle times do show a key that is newer than its marker. But in a trial `--verify` made the way back's own key look as new, and a restart of Redis set them all to 0.
- A stream from a snapshot gives the keys from before the flush, as long as the node's snapshot is older. Each flush would then wait for a reading of all the data and its history, and stop whenever the snapshot was newer. That was not built.

**Test.** This fix and its tests gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackEndsWhenTheClusterTakesChangesBack`.
Two tests whose restores take a key back require the refusal first, and then the same result with `--mirror`.

**Cost.** Availability: after most restores and trims, the way back needs one run with `--mirror`. The first search waits until every partition serves.

**Later fix.** The way back [owns its Redis](../way-back-owns-its-redis.md), and infers nothing from what that holds.
