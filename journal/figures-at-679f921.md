# The figures at 679f921

This is the manual's page on performance as it stood at 679f921, with that version's targets and commands. Failure detection, leases, the write path, memory and
the pace of background work have all been redesigned since, so none of it describes today's code. [Performance](../docs/performance.md) has the current figures.

All figures are for default settings, with each write synced on all three copies and every answer checked. Unless a section says otherwise there
are 1,024 partitions and 1M keys with 256-byte values. [Benchmarking](../docs/benchmarking.md) explains the programs.

The machine is a virtual one: 32 AMD EPYC cores, 125 GiB, one disk for all nodes, loopback networking, Go 1.26.8 and Valkey 9.1.0.
A **quiet machine** ran only the benchmark, though its host had other tenants. A **busy machine** ran other heavy work too, at a load average of 12 to 70 or more.
Even quiet figures vary by up to two times between sittings, so compare only within a table.

## Failover

**Quiet machine**, at f6543b1. The longest wait of any partition, in seconds: the worst of three runs, and the middle one of their medians. Four nodes on 6 cores serve an on-sale with two consumers at
521,000 operations a second, which is 70% of the three-node peak [below](#other-loads). That peak is from another sitting, as are Valkey's figures, at 320,000.

```sh
go run ./benchmarks/failover --rate 521303 --outage 1s --trials 6 --valkey none
go run ./benchmarks/failover --rate 320000 --outage 1s --trials 3 --baton none --faults kill,freeze --load-cpus 6-15
```

| Fault | Trials | Writes | Streams | Target, writes and streams | | Valkey's writes, 3 trials |
|---|--:|--:|--:|--:|---|--:|
| A node is killed | 9 | 0.20 / 0.18 | 0.21 / 0.18 | 0.4, 0.5 | met | 1.05 / 1.00 |
| The controller is killed | 9 | 0.25 / 0.19 | 0.22 / 0.17 | 0.4, 0.5 | met | |
| A node is frozen | 9 | 0.45 / 0.38 | 0.43 / 0.37 | 0.6, 0.7 | met | 1.04 / 0.99 |
| The controller is frozen | 9 | 0.43 / 0.36 | 0.43 / 0.37 | 0.6, 0.7 | met | |
| A node is cut off | 9 | 0.41 / 0.39 | 0.57 / 0.53 | 0.6, 0.7 | met | |
| The controller is cut off | 9 | 0.40 / 0.38 | 0.51 / 0.48 | 0.6, 0.7 | met | |

Baton broke no promise. Valkey, with no durability and a 500 ms node timeout, lost writes, served stale reads and let a seat be held twice.

The further aims of 0.2 s for a kill and 0.35 s for a freeze are **missed**. A successor must outwait a 150 ms lease, and a silent node gets 300 ms.
The role change's syncs and up to 25 ms for the client to learn the new map come on top.

## Overload

`go run ./benchmarks/soak --server-cpus 18-23 --load-cpus 24-31`, at 7bd95c4, while storms ran in memory on the other cores. Four nodes on 6 cores, and two consumers. Times are in ms.

| Phase | Offered | Ops/s | Write p50 | Write p99 | Longest wait | Failovers | Largest node |
|---|--:|--:|--:|--:|--:|--:|--:|
| Full load, for 30 minutes | | 816,000 | 3.3 | 8.8 | 87 | 0 | 635 MiB |
| 70% of that | 571,000 | 571,000 | 3.2 | 12 | 25 | 0 | 635 MiB |
| A fourfold surge; the client shed 21M | 3,264,000 | 1,076,000 | 960 | 1,468 | 71 | 0 | 639 MiB |
| After the surge | 571,000 | 571,000 | 4.3 | 39 | 37 | 0 | 639 MiB |
| 10,000 connections arrive, all answered in 0.34 s | 571,000 | 571,000 | 5.2 | 433 | 344 | 0 | 639 MiB |

The last row is from before workers [paced a crowd](crowds.md). The target of no failover is met in every phase.

### Crowded machines

Eight nodes to a "machine", which is a network namespace on one or two cores of a busy host. Its packets pass through a relay on those cores, at a higher priority, which burns a set time on each.
The load is `baton bench kv --pipeline 128 --duration 8s`, with eight connections to each node. Three runs each, alternating between 5cbc510 and dbb4a31. Partitions moved are those failed over or shrunk, the preload included.

| Machines | Thousands of operations a second, before | After | Partitions moved, before | After |
|---|--:|--:|--:|--:|
| 8 of one core; 30 µs a packet | 276, 253, 213 | 292, 341, 280 | 201, 64, 209 | 0, 0, 0 |
| 3 of two cores; 40 µs, and a hog that takes them for up to 200 ms at a time | 94, 95, 84 | 164, 184, 177 | 64, 64, 183 | 0, 0, 0 |
| 3 of two cores; 75 µs | 62, the preload failed, 43 | 168, 198, 185 | 28, 64, 44 | 0, 0, 15 |

Every run before gave clients errors, and none after did in its timed part. [The journal](overload.md) has the causes and the price.

## Throughput beside Valkey

**Quiet machine.** Three Baton nodes, or all of a Valkey Cluster, share 6 cores. Durable Valkey has `appendfsync always` and `WAITAOF 1 2`, and the ratio is to it.
Valkey with no durability is the further aim. Each gets the best of 2, 3 and 6 shards, and each system the best of pipelines of 16, 32 and 64.

Figures are thousands of operations a second with read and write p99 at or under 10 ms: the median and range of three runs of 2 s, in which the systems
took turns on fresh clusters. A run that missed the limit was repeated with fewer connections. The pipelined rows are one sitting, at 7bd95c4. The hot tag
is another, at bf92edf, with runs of 3 s and 3 shards. The rest are a third, at a5da230.

```sh
go run ./benchmarks/versus --baton ./baton-v0.1.0 --baton ./baton --volatile --repeats 3 --duration 2s \
    --search-duration 1s --search-steps 4 --cases 'mixed.*|writes.*|hot-.*|lone-writer'
```

| Case | Valkey, durable | Valkey, no durability | v0.1.0 | Baton | Ratio | Target | |
|---|--:|--:|--:|--:|--:|--:|---|
| 30% writes | 76 (74–80) | 327 (327–363) | 124 (118–126) | 149 (136–151) | 1.96 | 2 | **missed** |
| All writes | 42 (34–45) | 278 (252–280) | 82 (81–89) | 117 (116–121) | 2.75 | 2 | met |
| 30% writes, pipelined | 336 (295–363) | 1,626 (1,469–1,677) | 510 (475–551) | 967 (775–1,101) | 2.88 | 3 | **missed** |
| All writes, pipelined | 137 (126–141) | 667 (648–673) | 255 (253–278) | 456 (423–527) | 3.32 | 3 | met |
| One hot key, 30% writes | 32 (28–33) | 73 (69–74) | 59 (59–63) | 73 (71–76) | 2.26 | 2 | met |
| The seat script on one hash tag | 5.4 (5.1–5.6) | 32 (30–33) | 34 (33–38) | 49 (44–54) | 9.1 | 2 | met |
| A lone client's write, p50 in ms | 955 | 0.19 | 0.78 | 0.80 | | under 1 | met |

The two misses, and the margin for pipelined writes, are smaller than the spread of the runs. Baton reaches the further aim only on the hot key and the hot tag.
Durable Valkey's lone writer [waits for a timer](../docs/benchmarking.md#the-benchmarks). [The journal](throughput.md) has the profiles, and the designs that were tried.

## Other loads

**Quiet machine.** Thousands of operations a second: the median and range of three runs of 2 s, taking turns. The on-sale, at 7bd95c4, is on three nodes at p99 ≤ 10 ms.
The single node, at bf92edf, has fixed connections, and its p99 falls from 18–29 ms on 2 cores to 8–9 ms on 8. Valkey has no counterpart to either.

```sh
go run ./benchmarks/versus --repeats 3 --duration 2s --search-duration 1s --search-steps 4 --valkey none --pipelines 32 --cases 'onsale|onsale-followed'
go run ./benchmarks/versus --quick --repeats 3 --duration 2s --alone 0-1 --alone 0-3 --alone 0-7 --load-cpus 8-31 --pipelines 64 \
    --cases 'mixed.*|writes-pipelined' --connections mixed=768,mixed-pipelined=192,writes-pipelined=96
```

| Case | v0.1.0 | Baton | Result | Target | |
|---|--:|--:|---|---|---|
| The on-sale | 514 (409–572) | 745 (644–759) | | | |
| with two consumers | 385 (339–400) | 636 (618–657) | costs 14.6%; lag p99 10 ms | 15%; 20 ms | met, by less than the spread |
| One node, 30% writes, 768 × 1, 2 cores | 75 (72–78) | 65 (57–78) | | | |
| 4 cores | 157 (139–166) | 192 (158–209) | 3.0 times | 1.7 | met |
| 8 cores | 315 (313–339) | 355 (340–377) | 1.8 times | 1.7 | met |
| One node, 30% writes, 192 × 64, 2 cores | 1,004 (736–1,018) | 1,249 (943–1,264) | | | |
| 4 cores | 1,431 (1,193–1,431) | 1,943 (1,626–2,062) | 1.6 times | 1.7 | **missed** |
| 8 cores | 1,628 (1,619–1,856) | 2,703 (2,683–2,802) | 1.4 times | 1.7 | **missed** |
| One node, all writes, 96 × 64, 2 cores | 567 (404–647) | 729 (607–745) | | | |
| 4 cores | 716 (652–727) | 910 (908–1,029) | 1.2 times | 1.7 | **missed** |
| 8 cores | 599 (557–607) | 1,298 (1,283–1,419) | 1.4 times | 1.7 | **missed** |

## Other commands and sizes

**Quiet machine**, at 4bb9dcc: `go run ./benchmarks/versus --quick --duration 1s --keys 200000 --cases 'wide-.*' --connections …`. Both systems got the same
connections, so these are not peaks. Each is one run with 30% writes, in thousands of operations a second. Rows with a range are three runs, at 11cad52 unless they say.

| Case | Connections × pipeline | Valkey | Baton | Ratio |
|---|--:|--:|--:|--:|
| Values of 16 bytes | 384 × 1 | 105 | 168 | 1.6 |
| Values of 4 KB | 192 × 1 | 60 | 103 | 1.7 |
| Values of 64 KB | 48 × 1 | 14.9 | 17.5 | 1.2 |
| Values of 1 MB, at bf92edf; p99 56 ms for Valkey and 57 for Baton | 12 × 1 | 1.39 (1.04–1.54) | 1.47 (1.46–1.50) | 1.1 |
| 10,000 connections; p99 831 and 103 ms | 10,000 × 1 | 132 | 210 | 1.6 |
| `SCAN`, pages of 100, no writes | 96 × 1 | 95 (94–103) | 145 (145–145) | 1.5 |
| Counters | 48 × 32 | 370 | 641 | 1.7 |
| Transactions | 48 × 32 | 174 (173–189) | 370 (368–374) | 2.1 |
| Scripts | 48 × 32 | 234 | 440 | 1.9 |
| Hashes of 10; one of a million | 48 × 32 | 300; 204 | 604; 380 | 2.0; 1.9 |
| Lists of 10; one of a million | 48 × 32 | 340; 218 | 495; 349 | 1.5; 1.6 |
| `ZRANGE` on 10; on a million | 48 × 32 | 314; 113 | 532; 208 | 1.7; 1.8 |
| One set of a million | 48 × 32 | 279 | 473 | 1.7 |
| One sorted set of a million | 48 × 32 | 223 | 323 | 1.4 |

`go run ./benchmarks/follow --writing 3s --repeats 1` backfilled 2.0M changes once. The Go consumer read 2.65M a second, `baton follow` 0.89M and `baton follow --json` 1.12M.

## Stock clients

**Busy machine.** Seconds from a fault until a client has run a command, a transaction and a script on each of 16 slots. Four nodes
and all five clients shared 3 cores. The targets, for [the recommended settings](../docs/clients.md), are 2 s after a kill and 3 s after a freeze. Both are met.

```sh
cd interop
go run ./benchmark                                        # 8 trials: median / worst
go run ./benchmark --defaults --trials 2 --patience 15s   # 2 trials: worst
```

| Client | Killed | Frozen | Killed, default options | Frozen, default options |
|---|--:|--:|--:|--:|
| go-redis | 0.52 / 0.98 | 0.93 / 1.34 | 0.56 | over 15 |
| rueidis | 0.64 / 0.75 | 0.81 / 1.35 | 0.72 | 12.8 |
| ioredis | 0.17 / 0.17 | 0.87 / 1.09 | 0.21 | over 15 |
| node-redis | 0.40 / 0.63 | 0.78 / 2.05 | 5.9 | over 15 |
| redis-py | 0.46 / 0.67 | 0.90 / 1.88 | over 15 | over 15 |

## Long-lived data

**Busy machine**, on disk. Other work ran on cores 0–17 with its data in memory, at a load average of 10 to 47. The examples are at 96891e7, and the rest at 56b1aa7.
`pauses` ran three times, and the others once; `backfill` has its own table below. Backfills and restarts begin with the page cache dropped, though the virtual machine's host may have cached the files.

```sh
taskset -c 27-31 go run ./benchmarks/longlived --server-cpus 18-23 --indexer-cpus 24-26 NAME
go test -tags interop ./e2e -run EqualsTheCluster    # the examples
```

| `NAME` | Figure | Target | Result | |
|---|---|---|---|---|
| `stalled` | A node's growth with consumers 2.3 GB behind, which then miss nothing | 128 MB | 71 MB | met |
| `stalled` | A planned role change beside them, median and longest of 16 | no longer | 1.9 and 2.5 ms, against 1.7 and 2.2 | within 0.3 ms |
| `backfill` | An indexer's speed at peak, and the rise of write p99 | 200 MB/s, under 50% | 219–246 MB/s; 20–168% at the runs' medians | speed met; the rise **missed** in 17 rounds of 34 |
| `restart` | Restart with 2 GB | 5 s | 1.3 s | met |
| `--gb 20 restart` | Restart with 20 GB | 40 s | 19.3 s | met |
| `pauses` | Longest of 50,000 writes a second for 15 s, on a new, empty node | 20 ms | 14.0, 8.6 and 14.7 ms | met |
| `pauses` | The same through checkpoints, trims, 1,000 snapshots and collections | 20 ms | 8.6, 7.8 and 9.4 ms | met |
| `pauses` | The same while snapshots never stop | 20 ms | 10.6, 7.5 and 8.4 ms | met |
| `pauses` | The longest write and sync of the disk with no node | | 2.3, 5.6 and 19.3 ms | |
| `memory` | Resident bytes a copy of a key, above an empty node's 30 MB | 350 | 338 on one node and 341 on four; 550 and 635 while loading | met |
| `--keys 4000000 memory` | The same with 4M keys | 350 | 325 and 326 | met |
| `--keys 250000 memory` | The same with 250,000, where [a fixed 16 MB](pauses.md#the-price-in-memory) weighs more | 350 | 390 and 408 | **missed** |
| `expiry` | An unread hold's deadline to its `expire` change | 250 ms | p50 26 ms, at most 64 ms | met |
| `expiry` | Write p99 while 1M keys expire at once, which takes 4.4 s | no stall | from 5.5 to 10.9 ms; the longest write 21 ms | met |
| `--gb 4 endless` | A node under endless writes, with 512 MiB of history | bounded | 590–618 MB resident; 1.7–1.8 GB on disk | met |
| the examples | Each one's state after failovers | equals the cluster's | all three | met |

`backfill` has an indexer read one node's history beside an on-sale on four nodes. Each round finds the peak again, to a twentieth, and then times writes for 3 s before, beside and after
the indexer. These runs are from a **quiet machine** with faster cores, at 581aef7. Its host grew busier from run to run. Figures are the median and range of a run's rounds.

| Load, thousand ops/s | MB/s with no load | MB/s | Write p99 without, ms | With, ms | Rise | Rounds that met both |
|--:|--:|--:|--:|--:|--:|--:|
| 1,490 (1,454–1,683) | 493 | 234 (233–246) | 14.4 | 44.0 | **168%** (0–896) | 2 of 8 |
| 1,419 (1,085–1,526) | 557 | 232 (219–246) | 14.2 | 18.4 | **66%** (−77–1,075) | 3 of 8 |
| 984 (734–1,139) | 458 | 230 (226–238) | 13.6 | 23.1 | 20% (−71–**106**) | 6 of 9 |
| 879 (759–1,122) | 378 | 232 (229–242) | 11.3 | 13.0 | 29% (−32–**556**) | 6 of 9 |
| With `--share 0.7`: 558 (416–748) | 367 | 229 (227–241) | 7.8 | 10.1 | 34% (7–**164**) | 6 of 9 |

At such a peak the workers are saturated, and [a backfill takes about a sixth of the cluster's capacity](backfill.md#on-faster-cores-it-misses), so writes queue.
At 70% of the peak three rounds still missed, but their write p99 stayed under 22 ms.

## Growing, healing and storms

**Busy machine.** For the operations, all nodes and the load shared 8 cores, so the on-sale ran at only 1,000 to 10,000 operations a second. One run each unless
more are shown. No run broke a promise.

| `go run ./benchmarks/operations` | Figure | Target | Result | |
|---|---|---|---|---|
| `resize --rate 20000`, on the quiet machine | 4 to 12 nodes, back to 4, and a rolling restart | no error or rollback | 8–10 s, 35–37 s and 23 s, with none in three runs | met |
| The same | A handover's pause, p99 | 50 ms | 17, 19 and 32 ms. On the busy machine, 72 to 212 | met |
| `zone` | All serving after one zone of three is lost | 5 s | 0.74 s | met |
| `two` | Two nodes of six are lost | heals by itself | serving in 1.1 s; three copies in 5.9 s with `--rebuild-after 3s` | met |
| `split` | 60 nodes split 31 to 29 | the large side serves | in 1.8 s; settled 5.1 s after healing, with no fork | met |
| `rebuild` | A dead node's 2 GB back at three copies | 30 s | 2.5 GB in 12.5 s | met |
| `grey` | One-way cuts, a cut between two nodes, a flapping node | settled in 5 s | 0.3–1.8 s | met |

The storms ran on 16 of the 32 cores, with their data in memory, beside a soak on the others. Each ran twice, at 7bd95c4 and at 5ad67f4, and the figures are in that order.

| `go run ./benchmarks/storms` | Figure | Target | Result | |
|---|---|---|---|---|
| `stampede` | The last of over 3,000 streams flows again after one node of 60 dies | 5 s | 0.21, 0.20 s | met |
| `churn` | Longest of 94,223 handovers, at about 1,100 a second | 5 s | 0.10, 0.06 s | met |
| The same | Longest of about 100,000 stream openings | 5 s | 0.17, 0.17 s | met |
| `churn-race` | Longest of over 10,000 handovers, under the race detector | 5 s | 0.21, 0.17 s | met |
| The same | Longest of over 14,000 stream openings | 5 s | 0.45, 0.33 s | met |
| `hang`, `hang-locking` | Longest wait for a write when a node hangs | failed over | 2.42, 2.39 s; 0.33, 0.33 s | met |
| `laggards` | Speed of handovers with consumers 2.4 GB behind, against about 1,600 a second without them | full speed | 101, 101%: means of six pairs, which ranged from 85 to 109%. On two saturated cores, 78 and 87% | met, given spare cores |

## Backup and restore

**Busy machine.** 1M keys (277 MiB) on four nodes under `baton bench kv --keys 1000000 --rate 10000 --connections 16`, all on 3 cores.
Write p99 is the bound of a bucket in the nodes' own histogram, and was 8 and 17 ms with no backup. These have no targets.

| Command | Seconds | Write p99 meanwhile, ms |
|---|--:|--:|
| `baton backup DIR` | 4.9, 5.7 | 34, 34 |
| `baton backup DIR --parallel 1` | 18.2, 18.4 | 34, 17 |
| `baton backup DIR --parallel 32` | 3.8, 3.2 | 268, 67 |
| `baton backup DIR --verify` | 0.57 | |
| `baton restore DIR`, into three nodes | 17.7 | |

## A fleet of 60

[With `scripts/fleet`](../docs/benchmarking.md#on-several-machines). Each node had a virtual machine of 2 cores and 8 GiB, in one of three zones, with `--history-budget 3GB`.
Any two machines were about 2 ms apart. Their network ran through tunnels on the same cores, so it was slow and uneven: under this load a bare echo server on a node answers with a p99 of 27 ms.
Each figure is from one run.

Five machines of 8 cores each offered a fifth of the load, on 20M keys of their own, so the hottest key was a fifth as hot as in one Zipf.
Each had 180 connections with one batch in flight, and the batches averaged 29 to 40 requests. Two more machines each followed every change, and timed a light on-sale of their own.
With the indexer and the fraud scorer, that is 4,096 streams besides the replicas'.

```sh
baton bench onsale --keys 20000000 --rate 300000 --duration 10m --threads 3 --connections 180 --pipeline 256 --probe=false --consumers 0
baton bench onsale --keys 100000 --rate 2000 --duration 9m40s --connections 60 --probe=false --consumers 1
```

| Ten minutes at 1.5M operations a second, at e69f5b4 | Target | Result | |
|---|---|---|---|
| Served | 1.5M | 1.5M, with no error, role change or broken promise | met |
| Write p99 | 10 ms | 74–88 ms, with p50 32–41. For the light on-sale, 56 ms. | **missed**: a write crosses that network four times |
| Stream lag p99 | 250 ms | 54 and 55 ms | met |
| The indexer and the fraud scorer, on 2 cores each | | Neither keeps up with 1.5M. The scorer ended 479 s behind. | |
| A node, over one zone | | 0.37–0.58 of a core and 1.8 GiB. Its machine kept 1.3 cores busy. | |

No load holds a write p99 of 10 ms on that network. At 704c8f5, with seven load machines, 7M keys and 15 s a step, all seven kept up at 3.15M (p99 73–98 ms) and six at 4.9M (98–129 ms).
The most served was 6.0M. A node then used 0.5–0.6 of a core and the tunnels as much, and its machine was 17–30% idle: the limit is packets.

The load of 1.5M went on through these faults, at 67ef53c, while a light on-sale with `--own-keys` timed them. A lost machine first fell silent, and then lost what it had not synced.
Times are the longest wait of any partition, in seconds, up to when every role was back in place. The target for one node is 1 s, and is met.

| Fault | Writes | Streams | |
|---|--:|--:|---|
| A node loses power | 0.38 | 0.39 | |
| The controller loses power | 0.50 | 0.51 | |
| A node is frozen | 0.40 | 0.40 | |
| A disk does 20 operations a second | 0.53 | 0.64 | |
| A clock is an hour ahead | 0.17 | 0.17 | No request failed. |
| A machine is replaced by an empty one | 0.42 | 0.41 | Settled in two minutes. |
| A zone loses power, with the controller | 0.70 | 0.72 | |
| A split of 31 to 29, for 10 s | 11.4 | 11.5 | After 1.5 s the larger side served 529 partitions, and after 7.5 s, 575. |
| Six nodes join | 0.36 | 0.37 | Even in three minutes. |
| All 66 nodes lose power, for 5 s | 20.5 | 20.6 | |

No check failed, and all 100M keys were read back.

## A thousand nodes

Eight nodes to each of 125 such machines, in three zones, with 16,384 partitions. The idle figures are at 691625c, and the rest at c623e1d.

| Figure | Target | Result | |
|---|---|---|---|
| Formed | 2 minutes | 18 s | met |
| The median idle node | 2% of a core | 1.5%. 135 nodes were above 2%, and there are 101 voters. The controller took 7.3%. | met at the median |
| Its memory, connections and traffic | twice those at 60 nodes | 31 MiB, 26 and 12 kB/s, against 35 MiB, 26 and 11 kB/s at 7bd95c4. The controller had 103 MiB and 224 connections. | met |

The faults struck during an on-sale of 110,000 operations a second. Writes were timed by `--probe` from one machine, and streams by a consumer of everything on another.
Times are in seconds, through each fault and its end. No check failed.

| Fault | Writes | Streams | Target | |
|---|--:|--:|--:|---|
| A machine loses power, twice | 2.0, 2.2 | 1.4, 1.1 | 5 | met |
| The controller's machine loses power | 2.0 | 1.7 | 5 | met |
| 13 machines of one zone are cut off for 10 s, in each zone in turn | 4.95, 2.7, 3.7 | 4.4, 2.5, 3.3 | 5 | met, once barely: that time the controller was replaced too |

Throughput is from 15 s of a closed loop on evenly used keys, with about 16 partitions for each node. Seven machines of 8 cores each ran this, so a node had 21 connections:

```sh
baton bench kv --zipf 0 --keys $((500 * NODES)) --connections $((3 * NODES)) --pipeline 128 --threads 3 --duration 15s
```

| Nodes | 24 | 64 | 256 | 1,000 |
|---|--:|--:|--:|--:|
| Operations a second for each | 8,490 | 8,880 | 7,680 | 5,510 |
| A load machine's three threads, in cores | 0.3–0.5 | 0.5–0.7 | 1.2–1.7 | 2.7–3.1 |
| Failovers | 0 | 0 | 0 | 0 |

At 1,000 nodes the load's threads were saturated. With five each, their machines' tunnels were, and a node served 5,310. So that figure is a lower bound, and the aim of an even rate is **not shown** beyond 256 nodes.
[The journal](fleet.md) has the earlier runs, and what each one found.

## The last check of the promises

Eighteen such machines in three zones ran one node each, or eight. Beside the on-sale ran `baton-faults record`, checked with the faults' times, and a second checker that wrote, read and streamed every partition.
One run each. [The journal](fleet.md#the-last-check) has the runs before these, two of which found bugs.

| Commit | Nodes; operations a second | Faults | Calls and changes recorded | Longest wait, s | |
|---|---|---|--:|--:|---|
| f6543b1 | 18; 250,000 and a surge of 1.1M | Slow, old and empty disks; clocks an hour off; 5% packet loss; a power loss and the controller's death under overload | 990,000; 366,000 | 1.0 | held |
| f6543b1 | 18; 232,000 | Power loss of the controller, a zone and all nodes; a split for 10 s | 369,000; 174,000 | 13.8 | held |
| 93fadfe | 144; 56,000 and a surge of 277,000 | The controller's power loss under overload, then 38 freezes, splits and power losses of machines and zones, a few seconds apart | 193,000; 75,000 | 28.3 | held |
| 93fadfe | 144; 56,000 and a surge of 412,000 | Power loss of all nodes, while they trim | 68,000; 52,000 | 19.2 | held; the surge's keys were not read back |

Full and corrupt disks, clocks' rates, changes of voters, `hold-history` and restores were checked only on one machine, or in the simulator.
