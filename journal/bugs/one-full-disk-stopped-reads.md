# One node's full disk stopped every partition that it held

**Found by** an independent tester of the core's fixes (a model). It came with [the fix of the deadlock at the disk's limit](deadlock-at-the-disks-limit.md).

**How it showed.** Another program kept one of three nodes' disks full while sessions expired. Every partition refused writes, and then answered even `GET` with `TRYAGAIN`, for as long as the disk stayed full. The released version had dropped the node and gone on.

**Cause.** A node used to be dropped only because its journal filled and its actives stalled. The earlier fix stops the journal short of that, and an active takes on the limit of any member. At the last limit it also held back every read of a partition in which any key was due, in case the read met that key and logged its expiry.

**Fix.** A node reports that it is starved: its reserve has been gone for 2 s. If most nodes can take writes that it cannot, the controller treats it as it does a slow node: it leaves the sets, spares stand in, and it resigns if it is the controller. It counts as starved until its disk is below the limit, so it does not flap.

In the journal's last quarter a read runs first, and waits only if it has itself met a key that is due.

**Rejected.**

- Dropping a node at the ordinary limit. When the cluster's own data fills equal disks, one is first by a little, and writes stop. The others then have room for good, so every full cluster would run a copy short.
- Reporting a stall from the active. That keeps the node out only for a penalty's time, so it would be filled and dropped again and again, and no spare would come.
- Keeping a node out once the others are starved too. That was tried: when all disks filled together, the first to say so stayed out, and every partition was a copy short.
- Answering a read of a due key without logging its expiry, once the log's time had reached the deadline. That was built, and the simulator refused it: the stream then shows the expiry after writes that followed the read.
- Dropping a node that `hold-history` has filled. Outside the sets it would never hear of the commit that frees it.

**Tests.** `TestOneFullDiskCostsWhatADeadNodeDoes`, `TestFullDiskPolicy`, `TestReadsAreAnsweredWhenEveryJournalIsNearlyFull`.

**Cost and limits.** Reports carry two more fields. Writes get `OOM`, as the manual says, while a disk is between its limit and starvation. When most disks are full and their journals are in the last quarter, a read of a key that is due gets `TRYAGAIN`.

A starved node also [heard of no deletes](starved-node-heard-no-deletes.md).

**Still open: the key that is due** (`e2e/known/due_key_on_a_full_disk.py`). A read that shows a key gone must log its expiry before any later write, and an expiry holds the value. With no room for that, it cannot be answered.

- Letting reads log expiries to the journal's end was tried. In the test's first form, which read 200 due keys of 4 KB with half of 1 MiB left, the journal ran out at the 86th, and the partition went down. So no placing of the limit passes that form, and the test reads as many as fit.
- Hiding the expiry, and logging it before the next write, was not built. A delete would then wait for the values of every due key to be logged, on a disk that needs the delete first. That is the deadlock again.
- An expiry without its value would be a wrong answer to consumers.
