# A backup is of one moment: marks

**The problem.** A backup was one snapshot of each partition, each from its own moment. One that a tester (a model) took during checkouts restored with 303 tickets for unsold seats, and 139 sold seats without tickets. No sweeper can mend that, since the application never had such a state.

The records after each snapshot are in the history, so the cure is to bring every snapshot forward to one moment. The question is how to name that moment.

| Way | Exact? | Cost to writes | |
|---|---|---|---|
| A time, as `restore --at` takes | No. Actives' clocks differ by milliseconds, and by up to 250 ms after a failover. A write takes about one, so an effect can bear an earlier time than its cause. | None | Left for `--at`, where the operator names a time |
| Logical clocks | No. They miss a cause that passes through the application. | A field in each request | Not built |
| Read all logs' ends twice, until both readings agree | Yes | None | Not built: under load they never agree |
| Hold back the saving of new records | Yes | A round trip, overlapping their syncs | Not built: gates, streams and hubs each learn of saving, and all would have to obey |
| **Hold back the start of new writes** | Yes | A round trip | Built: one test in `Copy.Begin` |

`replica/partition/pause.go` has the argument. Three details were not in the first sketch.

- **The place is noted when the pause ends, not when it begins.** A script that has begun runs without the lock, and commits during the pause. Demanding that the log stood still would fail nearly every mark on a fleet that runs scripts. It is enough that nothing began.
- **The time limit is no part of the proof.** A pause that has run out is still good if no write has begun since. So the first write ends it, and no clock decides whether a mark is valid.
- **The places are fetched afterwards,** one partition at a time and behind a read's gate. So `RESUME` waits for no disk, and a deposed active gives none.

The backup program sends the pauses itself, and one [lasts under a millisecond](archive.md#small-reads-on-the-worker) at the median, or [about three](archive.md#in-turns-on-one-cluster) near the peak. A node could do that with a shorter round trip.

## Can the pause go?

Not without clocks. Two nodes note their places at instants that they cannot make the same. If nothing is held back between those, a write can be acknowledged at the first, and the application can send its effect to the second. No message between the nodes shows that.
So either something waits, or the mark is checked afterwards and dropped if any later record had been saved. Under load one nearly always has. Holding back the saving in place of the start would hide the wait behind the sync, but would gain at most that millisecond in each second.

## Bringing a snapshot forward

`restore --at` loaded each partition whole to replay its changes. For a plain backup that would have been a new need for memory: eight partitions at once, and a database above 0 can fill a node. So the changes are first written to a file, and only the keys that they touch are loaded. The others are copied through.

The first version skipped the old snapshot after a flush. A seeded comparison with a plain store showed that a patch from before the flush then had no key to apply to.

## What it costs

Four nodes, a million keys (284 MiB) in 1,024 partitions, and the on-sale at 20,000 operations a second, all on eight cores of a busy machine. The load ended during the third pair.

| | Three runs, in turn |
|---|---|
| Snapshots only | 3.8, 3.2 and 2.1 s |
| With the mark | 7.1, 6.4 and 5.6 s |

Each file that had changed was written and synced twice. That is now so only at format level 3: otherwise the [records are stored beside the snapshots](archive.md). The slowest write of that whole run took 37 ms, and none failed. The pause's own share of that was not measured.

## Tests

`TestABackupIsOfOneMoment` fails at once with snapshots only. With the pause taken out it still passed three times of three, since on one machine the nodes resume closer together than a write takes. `TestAMarkIsOneMomentThoughOneNodeHearsOfItLate` holds one node's `RESUME` back by 100 ms, and failed three times of three without the pause.
