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

Three more changes came later, when the code around them had moved on, so each has its own comparison.

- **A replica that takes over runs commands too** (b97681d). Five freezes took 87 to 94 ms with it, and 93 to 102 without. Its parked connections had all run in one round of 8 ms, in which no frame left the node.
- **A failed dial is tried again at once.** A killed node's port can take a dial just before it closes. In two kills of four, the second witness came 10 ms after the first, which was the backoff. Since then it has come within 2 ms, in eight of eight.
- **The leader tells the voters of a commit before it applies it.** Decoding and applying 768 entries takes 2 ms. We did not time this by itself.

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

## Where it stood at 5cb68a4

The rates are those of the run at 3a5238b. Times are in ms, as median / worst. Calm trials took 19 to 30.

| Event | Target | At 3a5238b | Now | While healing, before | Now | Trials that met all |
|---|--:|--:|--:|--:|--:|---|
| Handover | 30 | 27 / 42 | 25 / 35 | 32 / 38 | 26 / 37 | 6 of 8: missed |
| Kill | 50 | 54 / 75 | 42 / 49 | 69 / 166 | 65 / 183 | 7 of 8; the disk stalled for 158 ms in the other |
| Kill of the controller | 70 | 58 / 67 | 45 / 64 | 65 / 95 | 39 / 66 | 4 of 4 |
| Freeze | 100 | 109 / 120 | 96 / 104 | 98 / 117 | 37 / 45 | 7 of 8 |
| Freeze after a hiccup | 100 | 102 / 119 | 99 / 106 | 88 / 104 | 34 / 39 | 2 of 4: missed |
| Freeze of the controller | 100 | 121 / 127 | 102 / 109 | 106 / 145 | 34 / 39 | 0 of 4: missed |
| Cut | 100 | 105 / 113 | 88 / 97 | 86 / 97 | 30 / 33 | 4 of 4 |

Write p99 while healing is still about twice its old value after a freeze, and three times after a kill, whose node reloads its data on the same cores and disk. The target is 1.5.
The controller's freeze adds an election of about 5 ms. A handover's slowest request is parked for three syncs in a row, and is then sent again.

## What is left

A typical freeze now goes like this, in ms: accused at 50, declared down at 53, the map at 60, the client has it at 62, epochs open from 68 to 75, and the slowest request is sent again at 71 and answered at 89.
It was due 3 ms before the fault. So 53 ms are the timeout, which must outlast a hiccup of 35, and 38 are ours. Of those, 17 to 23 are one pipeline on a worker that is also reopening 512 streams, releasing the stalled replies and taking the backlog.

That last part grows quickly once a worker has no time to spare. In a slower sitting, where the same rate gave a calm write p99 of 17 ms and so was past the peak, twenty freezes took 95 to 117 ms.
The aim of 25 ms for a kill would need the map in under 5 ms, where it takes 10 to 13, and clients that need not wait for a connection to come free.

Each stream that opens is told up to 256 branches, so its cost still grows with past epochs. Those twenty trials added 60 branches to most partitions, and showed no clear trend.
