# Fills in turn

## The problem

With 4 GB a node, a rebuild, an added node or a drain took 7 to 10 times what the disk needs, against an aim of 2.5. Fills ran near healing's floor of 16 MiB a second, and shared it, so none ended for 22 s.

## The roofline

One rebuild of 0.5 GB was profiled on both sides, with keys of 320 bytes. These are seconds of a core for each GB.

| | Sending | Receiving |
|---|--:|--:|
| Keys | 0.7: walking the table 55%, the socket 28% | 1.55: building the table 62%, the socket 20%, the file 9% |
| Older history, which is about half as much again | 1.1 | 1.4 |

No function has over 15% of a side. Fresh pages are 11% of receiving, and growing the table 7%. So keys cost 2.3 s a GB, and a disk of 1.5 GB a second takes **3.4 spare cores** to fill. A node with one core to spare can heal at 440 MB a second at best, whatever its disk.
But in that run all fills together had a quarter of a core. The pace was the limit, and not the work.

## Where the pace went

We logged each node's level, its mean write and each class's bytes, three times a second.

- **Older history took healing's room.** Both go by one level. A node that had its copies fetched history at 146 MB a second, its peers' writes slowed, and the last node to heal fell to 5 MB a second. History was 38% of all the fills' time in a rebuild, and it also brings on trims.
- **The floor was far below what clients feel.** A mean write of 1.9 ms was about 2.4 at 45 MB a second and 3.0 at 140. Noise on busy cores is larger than that, and it holds the level down for seconds. Snapshots, which nothing waits for, have a floor of 128.
- **Two places served both directions.** At the highest level a node worked in them for only 0.45 s a second, and moved 120 MB. Each block of 64 KiB waits for a place, and then for a core.

## The changes

1. **Turns** (`replication/inflow.go`). A node takes four snapshots at a time, or one for each worker, and begins none while a more urgent one flows. One that has stopped for 250 ms does not count.
2. **Twice the places** for the fills that end an outage. At first all fills had them (below).
3. **Moves and older history stay at their floor** while the node sends or takes healing.
4. **Healing's floor is 64 MiB a second,** sent and taken together. That is half of a network of 1 Gbit/s. On a slower one, healing now fills the line, as it did at 100 Mbit/s before.

## Results

`go run ./benchmarks large --gb 2 --keys 300000 --server-cpus 0-15 --load-cpus 20-29 --events add,two,rebuild --serve=--rebuild-after=4s`, on a machine of its own with one virtual disk, whose speed varied from 1.1 to 2.9 GB a second. The builds took turns. No request failed, and no live node was failed over.

| Three runs each | Before | All four, with twice the places for every fill |
|---|--:|--:|
| Rebuild, s | 3.5, 10.3, 4.2 | 1.9, 2.9, 7.1 |
| Over the disk's limit | 5.8, 13, 2.8 | 2.7, 3.2, 7.1 |
| Half of the partitions whole after, s | 1.9, 7.9, 2.2 | 1.1, 1.4, 6.1 |
| Write p99, ms | 47, 47, 13 | 9, 10, **1,168** |
| Adding a node, s | 8.4, 4.6, 7.1 | 10.1, 4.6, 3.9 |
| Write p99, ms | 36, 12, 60 | **122, 185,** 16 |
| Outage when two are lost, s | 1.4, 1.2, 2.2 | 1.4, 0.8, 0.8 |
| Over the disk's limit | 3.5, 2.0, 2.4 | 2.8, 1.3, 1.3 |

The slow writes were not traced, and the host held the cores back in that third run. But [an earlier trial](large-data.md#what-is-measured) of twice the threads had such writes too, so only an outage keeps them. That is what shipped, and it took turns with the old pace again, on a quiet host:

| Three runs each | Before (75b4340a) | Now (94bb4ce0) |
|---|--:|--:|
| Rebuild, s | 1.9, 10.2, 4.4 | 2.0, 1.8, 3.9 |
| Over the disk's limit | 3.8, 11, 4.4 | 2.2, 2.3, 4.3 |
| Half of the partitions whole after, s | 1.5, 7.2, 2.9 | 1.2, 1.2, 1.3 |
| Write p99, ms | 13, 233, 57 | 11, 10, 75 |
| Adding a node, s | 12.6, 4.4, 7.1 | 7.9, 5.3, 4.9 |
| Over the disk's limit | 18, 3.7, 5.1 | 6.6, 4.4, 3.5 |
| Write p99, ms | 131, 11, 65 | 82, 123, 10 |
| Outage when two are lost, s | 1.3, 1.3, 2.2 | 1.9, 0.8, 0.6 |
| Over the disk's limit | 4.3, 2.6, 3.7 | 3.8, 1.6, 1.0 |

The medians are better, but the ranges overlap, except for half of a rebuild. An added node brings slow writes under the old pace too, so the threads may have been blamed wrongly. A drain, a calm p99 and 4 GB a node were not measured.

On four cores of a crowded machine, with 0.6 GB a node, turns and places alone did not shorten a rebuild: 3.5 and 4.7 s, against 3.0, 3.7 and 7.7. Half of it was done after 1.2 and 1.8 s, against 2.2. With the two changes of pace as well it took 3.4 and 3.5 s, against 7.8 and 6.0 in turn with them. Those two were not measured apart.

## Not chosen

| Option | Why not |
|---|---|
| The controller starts only so many bytes of fills | It cannot tell a copy that lacks 90 records from one that lacks all, nor a fill that hangs. Four of those would stop a node's healing. |
| The oldest fill gets each free place | The others keep their snapshots open, and time out. |
| Not yielding the core after a step | One run: no quicker than with more places, and write p99 was 1.3 s, though the machine was crowded just then. |
| Turns for partitions that are out | Their active takes 2 s without progress for a stuck fill. |

## What would make two losses a failover

A partition with one copy left takes no write until a second has all its data, since *saved* means that two disks can each rebuild it. The outage is thus its size over the disk's speed at best: 4 GB of shared copies take 2.7 s.

The old records are on one disk meanwhile whatever we do. Only the **new** ones need a second. So the spare could first become a **witness**, which keeps the log from the new branch record on and has no keys. That takes one epoch, like a failover. The snapshot follows at healing's pace.

| Part | What changes |
|---|---|
| Grow (rule 7) | A member may be a witness. It counts for saving and for leases, and is never made the active. A second proposal makes it whole. |
| The copy | A log with no snapshot under it, on disk and at a restart. The snapshot, when it comes, is put **under** the log, where a refill now replaces the whole copy. Nothing may be trimmed until then. |
| Recover (rule 9) | A witness's report shows how far the log must go, but it cannot win. A whole copy that is behind it, as after a power cut or with an old disk, must first fetch the rest from it, and only if the two logs meet. Today an active never takes records. |
| A third loss | If the survivor's disk dies before the snapshot is sent, the witness has writes and nothing to apply them to. **Confirmed writes are then lost to one more disk,** where today they would have been refused. If one of the first two nodes returns, its log may end before the witness's begins. So the witness should start from the last record that all three had saved. |
| Around it | Floors, forced recovery, status, backups and a format level, and the simulator's checks of each. |

The fourth row weakens a promise, so it would have to be a user's choice, and `min-copies 1` already offers nearly that trade. More copies are the way to make two losses a failover with no such price: with four, two are left.
