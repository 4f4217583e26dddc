# Transactions across partitions evicted live request ids

**Found by** two independent testers (models).

**How it showed.** Bursts of checkouts on one event, through 36 gateway workers or more, gave thousands of `UNKNOWN The cluster has been restored or recovered` with no fault. So did a quiet gateway's next `SET`.

**Cause.** Each lane opens an id, and at 16,384 a partition evicts the user's idlest. A gateway took every write under a lost id to be in doubt. Each eviction also searched the whole table under the partition's lock.

**Fix.** If the oldest write had just one sending, and that found its id gone, no write of that id has run. They are all sent again under a new one. One search now serves many evictions, and [a window](crossings-passed-no-window.md) lets a burst open fewer lanes.
Idle lanes' ids are not closed, since a successor may need a stored reply. So a write is still in doubt if its id was evicted and a role change makes it go twice.
Only the partition could tell that the id went before that write was first sent. It would have to keep when its evicted ids were last used, in its snapshots too, which needs a format. Fewer lanes for each worker would not do, since workers that burst in turn still fill the table.

**Test.** `TestWritesWhoseIDsWereEvictedAreSentAgain`.

**Cost.** A write whose id was evicted takes one more sync. The first write after a restore now runs, where it got `UNKNOWN`.
