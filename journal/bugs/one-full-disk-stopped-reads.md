# One node's full disk stopped every partition that it held

**Found by** an independent tester of the core's fixes (a model). It came with [the fix of the deadlock at the disk's limit](deadlock-at-the-disks-limit.md).

**How it showed.** Another program kept one of three nodes' disks full while sessions expired. Every partition refused writes, and then answered even `GET` with `TRYAGAIN`, for as long as the disk stayed full. The released version had dropped the node and gone on.

**Cause.** A node used to be dropped only because its journal filled and its actives stalled. The earlier fix stops the journal short of that, and an active takes on the limit of any member. At the last limit it also held back every read of a partition in which any key was due, in case the read met that key and logged its expiry.

**Fix.** A node reports that it is starved: its reserve has been gone for 2 s. If most nodes can take writes that it cannot, the controller treats it as it does a slow node: it leaves the sets, spares stand in, and it resigns if it is the controller. It counts as starved until its disk is below the limit, so it does not flap.

With half of the journal used, a read undoes the expiries that it caused, and keeps its reply. That is safe once the log's time has reached those deadlines, since no later active's clock is behind the log. If it has not, the read logs an empty record in place of the values.

**Rejected.**

- Dropping a node at the ordinary limit. When the cluster's own data fills equal disks, one is first by a little, and writes stop. The others then have room for good, so every full cluster would run a copy short.
- Reporting a stall from the active. That keeps the node out only for a penalty's time, so it would be filled and dropped again and again, and no spare would come.
- Keeping a node out once the others are starved too. That was tried: when all disks filled together, the first to say so stayed out, and every partition was a copy short.
- Dropping a node that `hold-history` has filled. Outside the sets it would never hear of the commit that frees it.

**Tests.** `TestOneFullDiskCostsWhatADeadNodeDoes`, `TestFullDiskPolicy`, `TestReadsAreAnsweredWhenEveryJournalIsNearlyFull`.

**Cost and limits.** Reports carry two more fields. Writes get `OOM`, as the manual says, while a disk is between its limit and starvation. In the journal's last quarter, a read of a key that fell due after the partition's last record still waits: answering it with nothing logged would let a later active bring the key back.
