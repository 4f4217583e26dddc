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

The controller starts a few fills a node at a time (`controller/pace.go`). A partition that is short of copies does not wait its turn.

The node that takes a fill books the time that each step took, four times over for a planned move, and waits it out (`replication/pace.go`). A fixed byte
rate would be too fast for one machine and too slow for another; a share of time slows down exactly when the node is busy. Records written since the fill
began are not paced, or a busy partition would never be caught up with. A dead node's 2.5 GB were back at three copies in 12.5 s, while writes had a p99 of 34 ms.

Slower waves made growth slower and the pauses no shorter, so we kept the faster ones.

## What we missed

The target for a pause is 50 ms at p99, and we did not reach it. It takes three syncs in a row (the tail, the Raft entry and the branch record), and
in the last run plain writes had a p99 of 44 ms. The long pauses come while a dozen nodes are filling on one disk; in the rolling restarts of
four nodes the median was about 10 ms. We have not measured it with a disk to each node, nor tried finishing all fills before the first handover.

## Wrong guesses

- We took the first long waits, of 60 s and then 4 s, for more of the same overload. Both were bugs. A connection whose parked command was refused never read on. And
  moves had become so quick that a copy could be handed over and removed while a reply was still queued, after which the node no longer knew that the write was saved.
- We thought that a stopping active could leave the set in the epoch of its handover. But only a member parks commands. It sent clients on at once,
  to a successor whose map could still send them back. That is our explanation for the one `MOVED` that go-redis passed on. It now leaves an epoch later.
- A node lingered until it had refused nobody for 200 ms. That is exactly how long go-redis waits between reloads of its map. It now waits for 500 ms.
