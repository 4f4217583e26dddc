# The figures up to 1b2439f8

This is the manual's page on performance as it stood at v0.3.0. Reads, the failure timeout, a gateway's turns and the pace of healing have changed since. [Performance](../docs/performance.md) has the later figures.

Unless they name another commit, these figures are for 3a5238b. They are on default settings, with each write synced on three copies and every answer checked. [Benchmarking](../docs/benchmarking.md) explains the programs.
A virtual machine of 32 AMD EPYC cores ran nothing else, though its host had other tenants. All nodes shared six cores and one disk, on loopback, with 1M keys of 256 bytes.
Its cores waited for the host's for under 0.1% of their time, and 0.2% during `limp` and `two`. Figures vary between sittings, so compare only within a table.

[The fleet](../docs/fleet.md) has figures from many machines, and [Consumers](../docs/consumers.md#examples) those of the examples. Stock clients, long-lived data, storms and backups
are not measured here on this code; the journal has [their figures at 679f921](figures-at-679f921.md).

## v0.3.0 beside 70cda98

Its fixes cost 6 to 23% of the throughput, and little in a failover. The sections below are for older commits, and do not include that.

```sh
go run ./benchmarks versus --valkey none --cases 'mixed.*|writes.*' --keys 200000 --repeats 1 --duration 2s --pipelines 64 \
    --connections mixed=600,writes=384,mixed-pipelined=72,writes-pipelined=36
go run ./benchmarks failover --events 'kill|freeze' --trials 2 --keys 200000 --rate 100000
```

The two commits took turns, three times each. Cells have the median and the range.

| | 70cda98 | 130402c |
|---|--:|--:|
| 30% writes, thousands a second | 224 (202–224) | 175 (172–179) |
| All writes | 126 (109–129) | 118 (114–123) |
| 30% writes, pipelined | 1,325 (1,175–1,397) | 1,027 (1,000–1,043) |
| All writes, pipelined | 653 (560–683) | 588 (557–598) |
| Slowest request at a kill, ms | 40 (34–40) | 39 (37–42) |
| Slowest request at a freeze, ms | 87 (85–92) | 87 (85–88) |

At these connections 70cda98 kept p99 within 10 ms in 11 of 12 runs, and 130402c in 9. [One fix](bugs/frozen-file-system-blocks-a-worker.md) accounts for most of the loss.

## Failover

A killed node costs the slowest request of a whole load about 42 ms, and a frozen one about 96. At the same load, 679f921 took 160 and 351 ms (medians of three trials).
Most targets with four nodes are still **missed**: nine trials in ten should meet them.

![The slowest request around a kill and a freeze, in the median trial at 679f921 and at 3a5238b](failover.svg)

```sh
go run ./benchmarks failover --events kill --trials 10     # finds the peak and offers 70% of it; give later runs that --rate
go run ./benchmarks failover --events 'kill|freeze' --trials 3 --rate 206428 --baton ./baton-679f921     # from a checkout of 3a5238b
```

Four nodes serve an on-sale with two consumers at 70% of their peak. That is 206,000 operations a second; 146,000 for cuts, whose links pass through proxies; 100,000 for the hot mix; and 157,000 through a gateway.
Times are in ms from when a request was due, as median / worst of the trials. The target is for requests, then streams. To meet it, a trial must also stay within 100 and 125 ms while the cluster heals (120 and 125 through a gateway).

These rows are for 5cb68a4. Trials with no fault took 19 to 30 ms. In a slower sitting, where the same rate was past the peak, only 6 of 20 freezes met their target.

| Event | Target | Request | Request while healing | Trials that met all |
|---|--:|--:|--:|---|
| `handover` | 30, 50 | 25 / 35 | 26 / 37 | 6 of 8: **missed** |
| `kill` | 50, 75 | 42 / 49 | 65 / 183 | 7 of 8: **missed**; in the other the disk stalled for 158 ms |
| `kill-controller` | 70, 100 | 45 / 64 | 39 / 66 | 4 of 4 |
| `freeze` | 100, 125 | 96 / 104 | 37 / 45 | 7 of 8: **missed** |
| `freeze-hiccup` | 100, 125 | 99 / 106 | 34 / 39 | 2 of 4: **missed** |
| `freeze-controller` | 100, 125 | 102 / 109 | 34 / 39 | 0 of 4: **missed** |
| `cut` | 100, 125 | 88 / 97 | 30 / 33 | 4 of 4 |

The other events were last measured at 3a5238b, where those above took 2 to 19 ms longer at the median.

| Event | Target | Request | Stream | Request while healing | Trials that met all |
|---|--:|--:|--:|--:|---|
| `freeze-controller-hiccup` | 100, 125 | 116 / 138 | 126 / 143 | 114 / 141 | 0 of 5: **missed** |
| `cut-hiccup` | 100, 125 | 115 / 121 | 118 / 133 | 105 / 110 | 0 of 3: **missed** |
| `cut-controller` | 100, 125 | 110 / 127 | 116 / 146 | 79 / 148 | 0 of 3: **missed** |
| `cut-controller-hiccup` | 100, 125 | 116 / 120 | 126 / 131 | 88 / 110 | 0 of 3: **missed** |
| `kill`, `--mix hot` | 50, 75 | 48 / 60 | 56 / 65 | 57 / 63 | 2 of 3: **missed** |
| `freeze`, `--mix hot` | 100, 125 | 99 / 115 | 106 / 122 | 57 / 59 | 2 of 3: **missed** |
| `kill`, `--gateway 4` | 70, 75 | 36 / 46 | 41 / 53 | 73 / 94 | 4 of 4 |
| `kill-controller`, `--gateway 4` | 90, 100 | 50 / 53 | 56 / 61 | 60 / 61 | 4 of 4 |
| `freeze`, `--gateway 4` | 120, 125 | 118 / 123 | 127 / 134 | 110 / 115 | 1 of 4: **missed** |

Nine nodes on the same six cores served 59,000 operations a second, which is 70% of the peak found for `limp`, and 97,000 for `two`. These are fewer trials than the five that the targets ask for.

| Event | Target | Request | Stream | Request while healing | Trials that met all |
|---|--:|--:|--:|--:|---|
| `limp`, from 1 s after it begins | 100, 125 | 15 / 16 | 23 / 25 | 60 / 67 | 2 of 2 |
| `return`, with 1 GB | 100, 125 | 41 | 44 | 81 | 1 of 1 |
| `rebuild`, with 1 GB | 100, 125 | 27 | 33 | 46 | 1 of 1 |
| `two` | 3,000 | 401 / 737 | 410 / 746 | 61 / 76 | 2 of 2 |

- **Write p99 while healing** should stay within 1.5 times its old value, and that is **missed**. At 5cb68a4 it doubles after a freeze, and triples after a kill, whose node reloads its data on the same cores and disk.
- **Time on two copies**, with the outage of 1.5 s, was 4.7 s for a kill and 2.0 s for a freeze. It was 18.5 s for `rebuild` and 28 s for `two`, of which 4 s are the wait before rebuilding. Healing in waves adds about 0.8 s.
- **Processor time** at 206,000 operations a second is 20.6 µs for each, against 22.9 at 679f921.
- **An idle node** uses 2.5 to 3.3% of a core just after its preload, at 5cb68a4. 679f921 used 2.5 and 3.5% in other sittings.

The journal [has the timelines](after-the-map.md). `stop` and `large` were not run.

## Throughput beside Valkey

With p99 within 10 ms, Baton serves 3 to 5 times the load of equally durable Valkey, and 0.5 to 0.7 of what Valkey serves with no durability. All four targets against the latter are **missed**.

![Throughput of Baton and Valkey in four cases](throughput.svg)

```sh
go run ./benchmarks versus --valkey none --cases 'mixed.*|writes.*' --repeats 1 --duration 1500ms --pipelines 64 \
    --back-off --connections mixed=660,writes=660,mixed-pipelined=96,writes-pipelined=48
```

Three Baton nodes of 1cd51a1, two older versions and Valkey 9.1.0 took turns on fresh clusters, each with three copies. Each began with about as many connections as earlier runs had allowed it,
and gave up a quarter of them until it met the limit. Valkey with no durability has six shards, which a search found better than two or three. Durable Valkey has three, with `appendfsync always` and `WAITAOF 1 2`.
Figures are thousands of operations a second in two short runs, and ratios are of their means. [A third](pipelined-writes.md#the-figures-and-the-misses) is left out, since the host took nearly a third of the cores' time during it.

| Case | Valkey, durable | Valkey, no durability | 32ba10a | 679f921 | Baton | Ratio to no durability | Target |
|---|--:|--:|--:|--:|--:|--:|--:|
| 30% writes | 67–82 | 298–354 | 95–117 | 126–158 | 219–237 | 0.70 | 1.0 |
| All writes | 38–52 | 269–308 | 77–86 | 105–124 | 141–147 | 0.50 | 0.8 |
| 30% writes, pipelined | 266–377 | 1,601–1,931 | 402–528 | 787–1,006 | 1,223–1,344 | 0.73 | 1.5 |
| All writes, pipelined | 92–115 | 748–915 | 200–293 | 446–528 | 494–609 | 0.66 | 1.2 |

At the limit Baton kept 4.1 to 5.9 cores busy, and Valkey with no durability all six. The other targets for the write path are missed too:

| | 679f921 | Baton | Target |
|---|--:|--:|---|
| The on-sale with two consumers, thousands a second | 512–775 | 752–937 | Twice: **missed**, at 1.3 |
| A lone write's median, ms | 0.92–1.14 | 0.74–0.97 | 0.6: **missed** |
| Bytes to disk for each byte of a key and value, over three copies | 6.8–7.2 | 7.1–7.8 | 4: **missed** |
| Resident bytes for a copy of a key, on one node; on four | 338; 339 | 336; 354 | No more: **missed** on four |
| Seconds to restart with 0.5 GB | 0.57–0.67 | 0.82–0.85 | No more: **missed** |

The first three come from the same two runs, with the cases `onsale-followed`, `lone-writer` and `writes-pipelined`. For the on-sale each version ran its own benchmark.
The last two are `longlived memory`, once on a busy machine, and `longlived restart --gb 0.5`, twice.

### One node on more cores

`versus --alone CORES --connections mixed=1024,all=192 --pipelines 64` at cfd3b84, with no limit on p99. The host took a ninth of the cores' time, so each cell has the median and the best of three runs, in thousands a second.

| Case | 2 cores | 4 cores | 8 cores | 16 cores | 1.7 times for each doubling |
|---|--:|--:|--:|--:|---|
| 30% writes | 62 / 74 | 146 / 172 | 249 / 347 | 774 / 795 | Met |
| 30% writes, pipelined | 679 / 908 | 1,638 / 1,647 | 1,873 / 2,874 | 2,213 / 3,749 | **Missed** above 4 cores |
| All writes, pipelined | 533 / 561 | 1,035 / 1,342 | 1,448 / 1,737 | 1,531 / 1,994 | **Missed** above 4 cores |

With pipelines, about 10 of 16 cores were busy. The node wrote 1.0 GB a second to a disk that takes 2.7.

### Other commands and sizes

`versus --quick --duration 1s --keys 200000 --cases 'wide-.*' --connections … --gateway 2 --tls FILE` at 1cd51a1, with 30% writes. All systems got the same connections, so these are not peaks.
Each figure is one run, in thousands of operations a second, and such runs vary by a fifth. Two halves of the table ran at once, on separate cores and one disk. The gateway has two more cores, and only Baton was run over TLS.

| Case | Connections × pipeline | Valkey, durable | Baton | Over TLS | Through a gateway |
|---|--:|--:|--:|--:|--:|
| Values of 16 bytes | 384 × 1 | 91 | 215 | 181 | 111 |
| Values of 4 KB | 192 × 1 | 47 | 98 | 87 | 79 |
| Values of 64 KB | 48 × 1 | 12.2 | 15.4 | 15.4 | 14.1 |
| Values of 1 MB | 12 × 1 | 1.48 | 1.55 | 1.32 | 1.20 |
| 10,000 connections | 10,000 × 1 | 113 | 259 | 173 | 102 |
| `SCAN`, pages of 100, no writes | 96 × 1 | 121 | 166 | 152 | 45 |
| Counters | 48 × 32 | 295 | 807 | 667 | 331 |
| Transactions | 48 × 32 | 176 | 474 | 456 | 322 |
| Scripts | 48 × 32 | 165 | 492 | 511 | 274 |
| Hashes of 10 | 48 × 32 | 200 | 533 | 449 | 339 |
| One hash of a million | 48 × 32 | 160 | 458 | 350 | 180 |
| One set of a million | 48 × 32 | 248 | 325 | 378 | 173 |
| Sorted sets of 10 | 48 × 32 | 141 | 392 | 281 | 420 |
| One sorted set of a million | 48 × 32 | 225 | 341 | 315 | 226 |
| `ZRANGE` on it | 48 × 32 | 157 | 223 | 205 | 87 |
| Lists of 10 | 48 × 32 | 247 | 558 | 552 | 264 |

The worst gap is `SCAN` through a gateway, at 0.4 of Valkey's rate. A list of a million, sets of 10, `ZRANGE` on 10 and the collections of 1,000 were not measured.

## Overload

`go run ./benchmarks soak --duration 30s --phase 5s`, once, with four nodes and two consumers. No role changed in any phase. The target asks for 30 minutes at full load, which was not run. Times are in ms.

| Phase | Offered | Served a second | Write p50 | Write p99 | Largest node |
|---|--:|--:|--:|--:|--:|
| Full load, in a closed loop | | 673,000 | 4.2 | 9.1 | 602 MiB |
| 70% of that | 471,000 | 471,000 | 5.0 | 19 | 602 MiB |
| A fourfold surge; the client shed 7.4M | 2,694,000 | 732,000 | 2,462 | 4,231 | 602 MiB |
| After the surge | 471,000 | 471,000 | 5.1 | 21 | 602 MiB |
| 10,000 connections arrive, all answered in 1.4 s | 471,000 | 471,000 | 7.4 | 228 | 602 MiB |

## Streams

These are for the code of 43dc027, on the same kind of quiet machine, with four nodes on six cores. [The journal](packed-changes.md) says where the time goes.

`go run ./benchmarks streams` gives medians of three runs of 3 s. Every consumer follows everything. The peak, which is the highest load with write p99 within 10 ms, was 282,000 operations a second. Times are in ms.

| Load | Consumers | Served a second | Processor µs an operation | Write p99 | Lag p99 | Target |
|---|--:|--:|--:|--:|--:|---|
| A closed loop | 0 | 664,000 | 6.6 | 9.6 | | |
| | 2 | 579,000 | 7.7 | 11 | | **Missed:** 13% less, against 5% |
| Half of the peak | 0 | 141,000 | 29.7 | 8.3 | | |
| | 2 | 141,000 | 30.1 | 11 | 21 | 1.4% more time, but spare time hides the cost |
| | 100 | 141,000 | 36.9 | 31 | | **Missed:** 3.8 times the p99, against 2 |
| Four times the peak | 1 | 577,000 | 8.1 | 2,964 | 28 | Met: lag under 250 |

```sh
taskset -c 6-19 go run ./benchmarks longlived backfill --server-cpus 0-5 --indexer-cpus 20-27 --share 0.7 --connections 4
```

- **From an idle node,** with a cold page cache, a backfill read 640 to 680 MB/s of keys and values on four connections. The target of 1 GB/s is **missed**. A shorter trial gave 750 on four, and 460 on one.
- **At 70% of the peak,** which was 191,000 to 321,000 operations a second, it read 160 to 316 MB/s. Write p99 rose by 20% in the median round and by 36% in the worst of nine, so every round met the target of less than half.

## Publish and subscribe

`go run ./benchmarks messages`, with three nodes on six cores, one publisher and one channel. Valkey 9.1 is a cluster of three shards that keeps no message, whereas Baton syncs each on three copies.
This is one run of 2 s for each figure, on 32 AMD EPYC cores that were all busy with other work. A second run differed by up to 2.6 times, so go by the orders of magnitude.

| Message, subscribers | Median time to the last subscriber, ms: node | Gateway | Valkey | Messages a second, pipelined: node | Gateway | Valkey |
|---|--:|--:|--:|--:|--:|--:|
| 64 B, 1 | 2.1 | 3.2 | 0.14 | 77,000 | 90,000 | 64,000 |
| 64 B, 200 | 6.6 | 6.3 | 3.1 | 20,000 | 24,000 | 8,200 |
| 64 KiB, 1 | 5.3 | 3.6 | 0.67 | 970 | 1,500 | 1,100 |
| 64 KiB, 200 | 13 | 12 | 7.8 | 170 | 120 | 120 |

## The gateway

These were taken shortly before 3a5238b, on an otherwise idle virtual machine of 32 AMD EPYC cores, on loopback, with 100,000 keys and four nodes on six cores.

```sh
go run ./benchmarks failover --gateway 2 --keys 100000 --rate 150000 --events 'kill|kill-controller|freeze' --trials 5 --outage 600ms
go run ./benchmarks proxies --keys 100000 --duration 1500ms
```

The slowest request through a gateway of two workers, at 150,000 operations a second of the on-sale. Each is the median / worst of five trials, in ms.

| Event | Slowest request | Target | While healing |
|---|--:|--:|--:|
| Kill | 34 / 43 | 70 | 69 / 75 |
| Kill of the controller | 50 / 61 | 90 | 77 / 90 |
| Freeze | 112 / 115 | 120 | 52 / 71 |

Its [cost](../docs/benchmarking.md#the-benchmarks), as medians of three runs. Rates are in thousands of operations a second.

| | Gateway | Beside | Target |
|---|--:|--:|---|
| For each proxy core, 1,000 clients | 53 | nutcracker: 37 | 1.3 times: met |
| For each proxy core, pipelines of 16 | 425 | nutcracker: 224 | 4 times: **missed**, at 1.9 |
| A lone read | 0.218 ms | HAProxy: 0.220; direct: 0.111 | Within 0.03 ms of HAProxy: met |
| The median read at 20,000 a second | 0.46 ms | Direct: 0.28 | Within 0.15 ms: **missed**, at 0.18 |
| For each node core, 1,000 clients | 76 | Direct: 29 | 1.8 times: met |
| The same, with the gateway's cores | 31 | Direct: 29 | 0.9 times: met |
| For each node core, at 200,000 writes a second | 60 | Direct: 53 | |
| For each node core, at 100,000 of the hot on-sale | 42 | Direct: 29 | |

In the last two rows, larger batches save the nodes more than numbering the writes costs them. That cost has not been measured by itself.
