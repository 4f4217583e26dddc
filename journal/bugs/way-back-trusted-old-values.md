# A way back that both sides had lost passed Redis's old values

**Found by** the author of [an earlier fix](way-back-lost-on-both-sides.md), as a limit (a model).

**How it showed.** A backup from before the way back began was restored, and Redis restarted from a dump that was older than the import. The usual command exited with 0, and Redis kept its old values.

**Cause.** Neither side knew the name, so it looked like a cutover. The only check was for missing keys, and lasted 250 ms.

**Fix.** In partitions that have had a restore or a recovery, a new name that starts from now compares every key with Redis's, by the digest that `--verify` uses, and refuses a Redis that differs.
Its start is read before that, or a write behind the comparison would be missed. Two seconds of comparing would have kept a cutover short, but would pass a Redis that differs in few keys.

**What remained.** A Redis that is older only by keys that have since been deleted looks just like one that another program shares, which is allowed. Those keys stay, and `--verify` lists them.
Nor is a value of over 64 MiB compared. At first all were, and a tester (a model) found that one of over 512 MiB, which `DUMP` refuses, stopped a cutover.

**Test.** This fix and its tests gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackNeedsASealOrAnEmptyRedis`.

**Cost.** A cutover to a cluster that was ever restored waits for the comparison. With 320,000 keys, and everything on four busy cores, `following` came after 8 s, in one run.

**Later fix.** The way back [owns its Redis](../way-back-owns-its-redis.md), and infers nothing from what that holds.
