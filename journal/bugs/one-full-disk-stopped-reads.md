# One node's full disk stopped every partition that it held

**Found by** an independent tester of the core's fixes (a model). It came with [the fix of the deadlock at the disk's limit](deadlock-at-the-disks-limit.md).

**How it showed.** Another program kept one of three nodes' disks full while sessions expired. Every partition refused writes, and then answered even `GET` with `TRYAGAIN`, for as long as the disk stayed full. The released version had dropped the node and gone on.

**Cause.** A node used to be dropped only because its journal filled and its actives stalled. The earlier fix stops the journal short of that, and an active takes on the limit of any member. At the last limit it also held back every read of a partition in which any key was due, in case the read met that key and logged its expiry.

**Fix.** A node reports that it is starved: its reserve has been gone for 2 s. If most nodes can take writes that it cannot, the controller treats it as it does a slow node: it leaves the sets, spares stand in, and it resigns if it is the controller. It counts as starved until its disk is below the limit, so it does not flap.

In the journal's last quarter a read runs first, and only one that has itself met a key that is due is [treated apart](#the-key-that-is-due).

**Rejected.**

- Dropping a node at the ordinary limit. When the cluster's own data fills equal disks, one is first by a little, and writes stop. The others then have room for good, so every full cluster would run a copy short.
- Reporting a stall from the active. That keeps the node out only for a penalty's time, so it would be filled and dropped again and again, and no spare would come.
- Keeping a node out once the others are starved too. That was tried: when all disks filled together, the first to say so stayed out, and every partition was a copy short.
- Answering a read of a due key without logging its expiry, once the log's time had reached the deadline. That was built, and the simulator refused it: the stream then shows the expiry after writes that followed the read.
- Dropping a node that `hold-history` has filled. Outside the sets it would never hear of the commit that frees it.

**Tests.** `TestOneFullDiskCostsWhatADeadNodeDoes`, `TestFullDiskPolicy`, `TestReadsAreAnsweredWhenEveryJournalIsNearlyFull`.

**Cost and limits.** Reports carry two more fields. Writes get `OOM`, as the manual says, while a disk is between its limit and starvation.

A starved node also [heard of no deletes](starved-node-heard-no-deletes.md).

## The key that is due

A read that shows a key gone logged its expiry, which holds the value. With no room for that, it got an error. Now it is answered, and its expiries are undone. Logging them did two things:

- **It kept the key from coming back** under an active with an earlier time. So a read leaves an expiry only if the log has reached its deadline, or that is a second old. A partition's time goes back by 250 ms at most for a change of active, and as much for a restart. In that first second the read waits.
- **It put the expiry before later writes.** So once there is room, a write first logs all that are due. Replicas note the shortage too, so a new active does the same. So does a node that starts with its journal in the last quarter, whose first write therefore waits for all due keys.

We had rejected the second half before, because a delete would wait for expiries on a disk that needs the delete first. So a delete that has room when expiries have none goes ahead.
The expiry then comes later in the stream, as it does for a key that only `SCAN` has passed over. `TestKnownIssueADeleteThatHasRoomPassesExpiriesThatHaveNone` shows that.
In such runs no key came back, each expiry came once with its value, and it came before the next write of its own key.

| Also considered | Verdict |
|---|---|
| Let reads log expiries to the journal's end | Tried. With 200 due keys of 4 KB and half of 1 MiB left, the journal ran out at the 86th, and the partition went down. |
| Log only the time | Each such record takes a block, so keys that fall due one by one would still use the journal up. |
| An expiry without its value | A wrong answer to consumers. |

A read still waits for room if it needs over 512 of a hash's fields to expire first. None of the usual reads of a hash does.

**Tests.** `TestReadsAreAnsweredWhenEveryJournalIsNearlyFull`, `TestAReadLeavesAnExpiryUnloggedOnlyOnceNoActiveCouldShowTheKey`, `TestExpiriesThatReadsLeftComeBeforeTheNextWrite`, `TestExpiriesThatReadsLeftComeBeforeTheFirstWriteAfterARestartOfAllNodes`.
