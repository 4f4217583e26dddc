# A deleted value can outlast `history-age`

**Found by** a reading of the manual (by a model).

**How it shows.** After twice the age, the value is still in an orphan, on a node that was frozen or cut off before the delete, or on a file system that copies on write and is kept full.

## A node that is cut off

[A patch](../patches/erase-when-cut-off.patch) has a node remove its copies once it has had no permit for three quarters of the age. In the simulator the value then left that node in time. But with all three nodes cut off from each other, all three did so, and a key that nobody had deleted was on no disk. It was not kept.

No rule can do better: the node hears nothing in either case, and must erase the value in one and keep it in the other. A node that is frozen or stopped can do nothing at all.

`TestKnownIssueADeletedValueStaysOnANodeThatIsCutOff` and `e2e/known/access/deleted_value_stays_on_an_absent_node.py` are expected to fail. `TestNodesThatAreAllCutOffKeepTheirKeysPastTheLimitOnAge` fails with the patch.

## Orphans

[A patch](../patches/age-orphans.patch) rewrites an orphan that is due. It keeps the keys, and drops the records whose effect those have. On real processes the value was then in no file, and `--keys` still gave the seat that had been sold. But `--changes` gave none of the five changes that were given up, and exited with 1. An acknowledged `DEL` of another key had left no trace, and nothing told the sold seat from keys that the cluster has. It was not kept.

The record that holds the value is itself the last copy of an acknowledged write, which only the operator may give up. And a value that is deleted later, in the recovered cluster, would stay among the orphan's keys all the same.

Tails do go by age. Doing that to an orphan would delete, unasked, the only copy of any number of acknowledged writes, and so trade this bug for a worse one.

`e2e/known/access/deleted_value_stays_in_an_orphan.py` is expected to fail.

## A file system that copies on write

The node now [frees the room that it holds](held-room-was-useless-with-copy-on-write.md), which is enough on a disk that has filled. With that build, on disks that never have a byte free, the value stayed in all three snapshots. No write of any kind succeeds there. The node could only remove the snapshot, which is its data.

`TestKnownIssueADeletedValueStaysOnDisksThatCopyOnWriteAndAreKeptFull` is expected to fail.
