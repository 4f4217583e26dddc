# Commands that were taken to add nothing took nodes far past their memory limit

**Found by** an independent tester of commands and types (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `HEXPIRE` took a full node from 64 to 161 MiB. | Only commands marked "grows" were refused. `RENAME` to a longer name, new consumers, and any script after its first write added without bound too. | From 32 MiB past the limit, every write's keys are weighed before and after (`store/weight.go`). A partition may then gain 32 KiB in all, less what it loses. | `TestNoCommandAddsToANodeThatIsFarPastItsLimit`, `TestSmallGainsAddUpFarPastTheLimit` |
| Deliveries took a replica from 64 to 197 MiB. | Only the active's excess counted, and a heartbeat gave a room of at least 1. | A heartbeat's room can be negative, and the fullest copy counts. | `TestAQueueDrainsFarPastAReplicasLimit` |
| 360 renames of 4 MiB in one `MULTI` took 1,685 MiB. | Undo keeps each copy, and a Tx's growth was checked only after "grows". | It is checked after every write. | `TestTheRenamesOfOneScriptStayWithinTheMemoryLimit` |
| An `XREADGROUP` that named one key 700 times replied with 700 MiB. | Each key gives at least one pending entry. | Those are added up first, and refused past 64 MiB. | `TestRereadingOneKeyManyTimesHasABoundedReply` |

The store's own count could not tell what a write adds: a delete also takes memory until its undo is released, and must never be refused. The 32 KiB let a queue drain, since a delivery adds a little before its acknowledgement frees it.

An independent tester of the fix (a model) found two ways in which the first version stopped a queue. On a trimmed stream, an acknowledgement gave back only an average row, which is less than its delivery took. And a read of many streams, or a long claim, was refused whole, where it now gives fewer entries. Their tests are in `command/draining_test.go`.

**Cost.** Each write reads the node's room. Far past the limit it also looks its keys up twice more. Neither was measured. There, a script that adds data is undone with `OOM` even with `allow-oom`, and deliveries get `OOM` if other writes or new consumers have used up the 32 KiB, until something is removed from that partition. A replica of v0.4.0 does not say how far past its limit it is.
