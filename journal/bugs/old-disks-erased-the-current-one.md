# Two old disks erased the only current one

**Found by** a reading of the limit on [two old disks](limit-two-old-disks.md) (by a model).

**How it showed.** Two nodes of a set started on old images, and served. When the third came back with every write, it was refilled or removed, and nothing said so.

**Cause.** A copy was compared with its active only after a forced recovery. The active saw that saved records disagreed, and took that for one more reason to refill.

**Fix.** Before a copy is removed, or refilled because its saved records disagree, it fetches the active's failover log. If that lacks changes which the copy knows to be saved, the copy is set aside as an orphan, and `baton status` warns of it. A copy that `history-age` removes does not ask, since it may be unable to reach the active; trying that failed `TestADeletedValueLeavesEveryDisk`.

**Test.** `TestTheLastCurrentDiskSetsAsideWhatTwoOldOnesLost`.

**Cost.** One more request before each such removal or refill. It was not timed.
