# Pacing moves and rebuilds

Moving copies competes with clients for cores and for the disk. We knew that it was wrong when the first run of
`go run ./benchmarks/operations resize` grew 4 nodes to 12 in five seconds: healthy nodes missed their heartbeats, and one was failed over.

## What we tried

Each row is one run: 1M keys, 12 processes and the load on eight cores, and one disk that other work was using too. A pause runs from an
active's parking commands until its successor serves.

| Design | On-sale, ops/s | Growing took | Pause, p50 | Pause, p99 |
|---|---|---|---|---|
| Every fill at once; only snapshots paced, at the sender (before 2d7e49e; growth alone) | 20,000 | 5 s | 372 ms | 1,181 ms |
| Eight fills a node, in waves 100 ms apart; the taker paces itself; eight handovers at a time | 20,000 | 16 s | 34 ms | 199 ms |
| The same, with handovers held back while other epochs open, and a cheaper `CLUSTER SLOTS` | 10,000 | 16 s | 24 ms | 181 ms |
| The same, with the folders in memory | 10,000 | 11 s | 14 ms | 69 ms |
| The same, on disk (two runs) | 5,000 | 10 s, 11 s | 17 ms, 13 ms | 120 ms, 109 ms |
| Six fills a node, in waves 250 ms apart | 5,000 | 18 s | 15 ms | 146 ms |

## The choice

The controller starts a few fills a node at a time (`controller/pace.go`). At first a partition that was short of copies did not wait its turn; it now goes [in larger waves](#healing-in-waves).

At first the node that took a fill booked the time of each step, four times over for a planned move, and waited it out. [The scheduler](scheduler.md) has since replaced that. A fixed byte
rate would be too fast for one machine and too slow for another; a share of time slows down exactly when the node is busy. Records written since the fill
began are not paced, or a busy partition would never be caught up with. A dead node's 2.5 GB were back at three copies in 12.5 s, while writes had a p99 of 34 ms.

Slower waves made growth slower and the pauses no shorter, so we kept the faster ones.

## Healing in waves

A node that thawed was given its 768 copies in one map. Each was only about 90 records behind, so they caught up on the links, which the scheduler does not pace, and were admitted within 0.4 s.
We tried pacing the bytes and pacing the epochs. These are three or four freezes each, of four nodes at 206,000 operations a second, in ms. Write p99 was 7 to 14 ms before the fault.

| Design | Slowest request while healing | Write p99 in the worst second | Seconds on two copies, with 1.5 frozen |
|---|--:|--:|--:|
| All at once | 52, 108, 76 | 34, 89, 52 | 2.0 |
| The same, with a link's catching up held to 64 KiB in flight, not 512 (not committed) | 58, 55, 40 | 35, 40, 23 | 1.9 to 2.4 |
| **64 copies a node, every 100 ms** (0b70ac8) | 30, 33, 31 | 22, 20, 17 | 2.8 |
| The same, in another sitting | 31, 44, 55 | 19, 28, 40 | 2.8 |
| 32 copies a node, in that sitting (not committed) | 57, 42, 51, 45 | 35, 24, 36, 26 | 4.2 |

Waves cost 0.8 s more on two copies. Smaller ones only cost more time, since the handovers that follow are then what clients feel. Large copies lose nothing, as a node fills at most eight at once anyway.
A partition that has too few copies to serve still does not wait.

## A restarted node loads first

Once a node could report while it loaded, healing after a kill got worse than at 1b2439f8. We suspected the control loops, since a profile gave them 470 ms more for each healing, and the load only 300. That profile was of a light load, with little history to replay.
So we changed one thing at a time at 99d74e93, for five kills each, with four nodes on six cores at 150,000 operations a second through a gateway. Times are medians, in ms.

| Change | Slowest request while healing | Write p99 before, and in the worst second | Seconds until every copy is back |
|---|--:|--:|--:|
| None | 55 | 11, 39 | 2.8 |
| No consumers | 39 | 10, 28 | 3.0 |
| Ten times the garbage allowed | 37 | 7, 21 | 2.2 |
| Folders in memory | 27 | 5, 15 | 1.8 |
| 100,000 operations a second | 40 | 8, 19 | 2.1 |
| Twelve cores, with the same four workers | 21 | 10, 13 | 2.3 |
| A freeze, which loads nothing | 26 | 9, 14 | 1.8 |
| **No fills until the node has loaded** | **31** | 8, 21 | 3.4 |

So it is mostly waiting for a core. The load alone does little harm, since no write needs that node yet. Once its first copy is admitted, every connection of a gateway does.
Fills now wait for the load, which cost 0.6 s more on two copies. They wait for 3 s at most, so that a large node's first copies do not wait for its last, and not at all for a partition that has too few copies to serve.

With cores to spare, p99 rises 1.3 times, which meets the target of 1.5. On six it does not. What is left there is the control loops, of which ticks took 190 ms and the controller's decisions 130, the collector, and the Raft file's syncs. We did not shorten those.

## A report for each copy

Healing's slowest request was then still 43 ms against 1b2439f8's 35, on a busy host. We profiled all processes of both commits through six kills each, and took away what they spent before the fault.

| Extra processor time for one healing, ms | 1b2439f8 | 8ec89440 | 66c42d83 |
|---|--:|--:|--:|
| The controller's decisions | 72 | 337 | 80 |
| Ticks | 63 | 158 | 178 |
| Loading the copies | 280 | 294 | 349 |

A loading node lists its unloaded copies in its report, so each copy that it loaded was news. For each such report the controller went through the 768 partitions that lacked the node, and decided nothing.
That news now waits for the next regular report. So our first suspicion of the control loops had been partly right, and we had dropped it too soon.

The three then took turns on a quiet host, for 15 kills each, at 150,000 operations a second. The stages are the range of three runs' medians.

| Slowest request, ms | 1b2439f8 | A report for each copy | Without |
|---|--:|--:|--:|
| All of healing; median / worst | 36 / 46 | 34 / 44 | 30 / 37 |
| Until the first fill | 17 to 24 | 19 to 21 | 16 to 20 |
| While filling | 33 to 37 | 30 to 37 | 26 to 33 |
| While handing over | 17 to 19 | 15 to 20 | 15 to 23 |
| Afterwards | 15 to 20 | 17 to 22 | 17 to 21 |

**The regression did not show on a quiet host, even without the fix.** The wasted time is real, and would cost more where cores are short, but we have not shown that it made the 43.
Only the fills stand out from a calm. Each opens two epochs, and its records are logged and applied by a worker that every write already waits for. [Smaller waves and packets](halving-the-wait.md#six-designs-each-by-itself) did not help.

## Where a pause goes

Joining the nodes' logs splits each pause in three. In a run with a p50 of 21 ms and a p99 of 82, the medians were 10 ms from parking until the controller's
entry committed, 3 until the successor had the map, and 7 to open the epoch. All three stretch together, and none clusters at a tick or a heartbeat. Two things were ours:

- **Handovers were a closed loop.** A node started another as soon as one ended, so they ran as fast as the cores allowed, and each queued behind the others' after-work:
  clients reloading maps, streams reopening, copies being dropped. One that was parked but not yet proposed did not even count against the limit of eight.
- **The successor opened twice.** The controller dropped the old copy as soon as the successor had the map. That is a new epoch, so an opening that was under way began again.
  In that run 454 of 3,836 pauses ended in such an epoch, and 63 of the longest 100. Now 2 of 3,889 do.

Now a node hands over four at a time and rests for three times as long as the round took (`agent/handovers.go`), and the old copy stays until the successor serves (1d79887).
The machine was too busy for whole runs to be compared, so we alternated a short one: 4 nodes to 8, 200,000 keys, 5,000 operations a second, about 515 handovers.

| Design | Pause p99 in each run, ms | Growing took |
|---|---|---|
| Before | 42, 52, 118 | 6.2 s |
| Rounds and rests, and the later drop | 37, 28, 17 | 6.1 s |
| The same, and no handover until the fills are over (never committed) | 61 | 8.5 s |

Putting handovers after the fills looked obvious, and lost. Without the rests it was far worse (p50 104 ms in a whole run's growth, on a very busy machine), since all the
handovers then came in one burst. That is what showed us the closed loop. The price of resting is throughput: a storm of planned moves goes more slowly.

## What we missed

The target for a pause is 50 ms at p99, and the whole run still does not reach it. On twelve shared cores it gave 72 ms (82 before), 92 with the folders in memory, and 151 and 212 ms while other work
swamped the machine; in a run as busy as those the nodes' threads waited for a core three times as long as they ran. Of the 177 pauses over 50 ms in the best run, 139 came in
its first twelve seconds, while twelve nodes filled on those cores and one disk, and 2 in the rolling restart. A pause takes three syncs in a row (the tail, the Raft entry
and the branch record), and plain writes had a p99 of 31 ms. We have not measured it with a machine to each node.

## Wrong guesses

- We took the first long waits, of 60 s and then 4 s, for more of the same overload. Both were bugs. A connection whose parked command was refused never read on. And
  moves had become so quick that a copy could be handed over and removed while a reply was still queued, after which the node no longer knew that the write was saved.
- We thought that a stopping active could leave the set in the epoch of its handover. But only a member parks commands. It sent clients on at once,
  to a successor whose map could still send them back. That is our explanation for the one `MOVED` that go-redis passed on. It now leaves an epoch later.
- A node lingered until it had refused nobody for 200 ms. That is exactly how long go-redis waits between reloads of its map. It now waits for 500 ms.

On a quiet machine at 20,000 operations a second, the same code paused for 17, 19 and 32 ms at p99 in three runs. So the rest of the gap was the shared cores, which we had suspected and could not show.
