# A limit on age is a promise about bytes

A deleted session's secret stayed in the history until the budget was used up, which on a quiet cluster is never. The plan was one more cause for a trim, in about ten lines. But the promise is that the value is on no disk,
so the test is a search of every byte, and segments are only one of five places.

| Where the value stays | What removes it |
|---|---|
| A segment | A trim by its oldest record |
| A snapshot from before the delete | Nothing new: trimming the delete's record needs a later snapshot |
| The journal, on an idle node or in its freed room | Checkpoints by the clock, and zeroing |
| A stored reply, such as `GETDEL`'s, in a snapshot | Leaving old replies out, and replacing that snapshot |
| A copy that its partition has left behind | It removes itself |

Planted bugs take out each of the last three, and the search finds the secret each time.

## Options

**Encrypting each segment, and forgetting its key,** would also cover the blocks that the device has freed. It puts a cipher on every write and read, for a setting that is off. Not built.

**Zeroing the journal at each release** is simplest, but doubles its writes under load, when the ring overwrites itself anyway. So it is zeroed by the clock, 256 KiB at a time between batches, and only where nothing has been written since.
Both anchors are rewritten first. A restart that fell back on the older one would take zeros for an empty journal.

**Dropping a request id** once it holds an old reply needs no new rule. But its next write would be told `gone`, and during a failover that is an error for an application. Leaving the reply out of the snapshot costs nobody who is still waiting.

**One segment for each checkpoint** had to go. A node that catches up logs old records and new ones together, and trimming that segment by its oldest would take all of the node's young history with it. Checkpoints and fetches now cut their segments by time.

## What the simulator found

One seed in five has a limit of 3 or 6 s. The checker requires a trim for age to take nothing younger than half the limit, by the simulator's own clock. At the end every key is deleted, and the disks are searched when the limit has passed.
Nine of the first 280 or so such seeds failed. We traced these causes:

- **Two ways in which a dead copy was never removed,** with or without a limit. Removal compared the map's entries by address, which fails once a map has come whole. And a copy that was filled in an epoch whose map its node skipped was never ticked.
  Both had only wasted disk and memory, so no check had noticed.
- **A fetched stretch could span minutes,** if it came from the chunk of a quiet partition that was still in memory.
- **Clocks that drift apart by 5%** are a second apart after a while, which is much of a limit of 3 s. On those seeds the check allows for the difference that it measures between them.

A later seed showed that zeroing hid a hung disk: batches waited behind its write, but no sync was running, so the node never said that it was stuck.
In about one seed of 2,000, a copy that was left behind before it had heard of any save took its saved point for infinitely old, and removed itself early. It now goes by its first record.

Four later seeds reported young changes as trimmed, and in none had any gone. In one, a copy was asked back while its removal was queued: the removal was refused, but had been logged as a trim, with the changes that had come since.
In three, an old piece had a gap after it. Its last sequence is then unknown, and the trim names the gap's. Trims now also name their last record, which is exact, and the simulator dates them by both.

## Whose clock

At first a record's time was compared with the node's clock, which [drift can put any distance away](bugs/age-goes-by-the-nodes-clock.md). Only the last option was built.

| Option | Why not |
|---|---|
| Wait for the partition that is furthest behind | The others' deleted values stay too long. |
| Put each record on the node's clock by the lag of its own branch | That lag is from the active's clock, not this node's. And the node's clock jumps when it restarts or falls into step. |
| Stamp each segment with the node's clock | The same jumps, and fetched history is old when it is written. |
| **Age is the partition's present less the record's time** | Built. |

A partition's time is the one clock that runs on through every failover and restart. A replica works it out as a new active would, from heartbeats and the branch record. A copy that is being filled is told it by its active.
Partitions' times differ by any amount but run at nearly one rate, so a checkpoint groups records by age, and the pieces of a segment then grow old together.

Two cases have no present. A copy that has not been ticked since the start gets segments of its own. A copy that has been removed leaves pieces among other copies' history:
ignoring them would let one stay for seven eighths of the age, and going by the node's clock is the bug again. So a segment states its span, and they count as half a span older than their neighbours.

## Cost

Three nodes, 200,000 keys, 20,000 operations a second with 30% writes, on a machine with a load average of 45 from other work. Processor time for each operation, over all nodes, in two runs:

| Limit | Time |
|---|---|
| None | 106 µs, 124 µs |
| 20 s | 110 µs, 154 µs |

The runs differ by as much as the settings, so this only bounds the cost, at a limit far shorter than anyone should use. With no limit, all that is added is a time beside each stored reply.
