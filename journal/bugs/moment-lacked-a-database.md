# `restore --from --at` exited with 0 without a database that had keys at that moment

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Database 1 was first used after the backup. It then lost its disks, and the other nodes their maps. After `baton recover`, a restore to a moment between the two had none of its 1,000 keys.

**Cause.** A database with no history was taken for unused.

**Fix.** With the maps and copies gone, nothing says whether it was used. So a moment from before a new map is refused, unless the backup has every database or `--accept-uneven` is given.
A new map is known by the leap in every partition's epoch of recovery, which released nodes report too.
That alone refused a moment from before plain recoveries of all partitions, if their epochs had leapt earlier. So status now gives the epoch of the last leap, and a moment after that passes.

**Test.** `TestAMomentBeforeANewMapMayLackADatabase` and `TestAMomentAfterANewMapAndBeforeAPlainRecoveryLacksNoDatabase`.

**Cost.** Such a moment needs that flag even if no database was lost. Released nodes do not give the leap, so with them the needless refusal stays.
