# What a failover costs after the new map

## Problem

At 3a5238b the new map was out 10 ms after a kill and 60 ms after a freeze, yet the slowest request took 54 and 109 ms ([the misses](slowest-request.md#the-misses-at-3a5238b)).
We had put that down to three nodes working off the backlog of four. A profile cut to those 50 ms seemed to agree: all three workers were busy, mostly with plain requests.

But a backlog that is served oldest first adds little to the slowest request. So we had each connection note when it was accepted, queued, run, parked and answered. Two stories came up again and again, in ms from the fault:

```text
after a kill     queued 31, ran 1 KiB 31, queued 46, ran 2 KiB 54, queued 55, ran the rest 69, answered 84
while healing    ran 1233, parked 1234, parked 1251, parked 1271, parked 1285, parked 1291, parked 1307, answered 1322
```

- **The oldest requests stood in line three times.** A client that loses a node opens connections to the others, and those are the only idle ones, so they get its oldest requests. A new socket's buffer held 1 KiB, and doubled once a turn.
- **Pauses added up.** A command was parked while its partition opened an epoch, which held up the rest of its pipeline. By the time it ran, the next command's partition was opening. Healing makes 1,792 epochs, and all but 256 keep their active.

## What each change gained

Four nodes on six quiet cores, at 206,000 operations a second. Each row adds to the one above, and lists its three trials, in ms.

| | Kill | Freeze | Healing after the kill | Healing after the freeze |
|---|--:|--:|--:|--:|
| Before | 51, 64, 82 | 119, 109, 103 | 133, 64, 63 | 124, 106, 97 |
| One turn reads up to 16 KiB (f8f3807) | 37, 42, 36 | 95, 91, 96 | 88, 89, 59 | 81, 103, 113 |
| An active that stays runs commands while its epoch opens, and the branch record is sent during the wait for leases (353a406) | 45, 35, 56 | 100, 91, 88 | 52, 67, 59 | 52, 48, 52 |
| Rounds of ticks take only the restless copies (b56c140) | 33, 44, 34 | 90, 103, 96 | 50, 42, 80 | 52, 108, 76 |
| [Healing in waves](healing.md#healing-in-waves) (0b70ac8) | 53, 36, 35 | 96, 101, 98 | 34, 34, 36 | 30, 33, 31 |

So the buffer was the failover's miss, and parking and the burst of fills were the healing's. The overlap with the lease and the shorter rounds of ticks gain nothing that three trials can show.
The first shortens a kill's chain by a round trip and a sync. The second we kept for [an idle node](node-costs.md#ticks-at-rest).

PROMOTED

## Running commands before the epoch is open

A gate already holds each reply until its record is saved, and a record after the branch record cannot be saved before it. So only four things were needed.

- A read waits for the branch record too, since the keys hold the old epoch's unsaved tail.
- A replica that becomes the active applies its tail with undo (`Store.Redo`). The store's model test found the one kind of change that had kept none, which 200 seeds of the simulator had not.
- The wait for leases moved from before the branch record is appended to before it counts as saved. No copy may be admitted during that wait: it granted the old active no lease, so it could take over too soon.
- A write that runs may end in doubt, where a parked one is cleanly refused. So an active resumes only if all members are up, and stops when a serving one would have lost its lease.

Streams still wait for the epoch to open, because they are told the failover log.

We considered keeping the epoch when only a replica changes. That would spare two thirds of a failover's epochs and their streams' reopening. But every proof here leans on one epoch having one set, and we did not build it.

## Wrong guesses

- **The backlog.** It is real, but the oldest request need not wait for it.
- **The collector.** With four times the garbage allowed, freezes took 91, 92, 108 and 105 ms, which is no change. One traced trial of 125 ms did have a collection on one node just after the map.
- **The runtime gives pages back that we then warm again.** The warming thread took a third of a core during healing. But the heap really grows then, from 130 to 250 MB live, and it grew in only one trial of three.

LEFT
