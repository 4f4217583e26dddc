# The figures on the way to v0.4.0

These were taken at various commits between 1b2439f8 and fe426946, and "v0.4.0" means the commit that each table names. [Performance](../docs/performance.md) has the figures of fe426946.

## Failover

```sh
go run ./benchmarks failover --gateway 4 --keys 100000 --events 'kill|freeze|freeze-controller' --trials 3 --rate 150000 --outage 500ms
```

Four nodes on six cores serve an on-sale through a gateway, at 150,000 operations a second. This is the slowest request in ms, as the median and the worst. With no fault it takes 12 to 35.

| Event | 1b2439f8 | 6b216663 | Target |
|---|--:|--:|--:|
| A node is killed | 31, 37 | 25, 45 | 16 |
| A node is frozen | 98, 108 | 67, 76 | 54 |
| The controller is frozen | 107, 186 | 69, 81 | 1.1 times another node's |
| While healing after a kill | 36, 57 | 59, 82 | |

The two commits took turns, for nine trials of each event. The slowest stream takes 65 ms at a kill, against 38, and 105 at a freeze, against 104. [The journal](halving-the-wait.md#a-second-look) has the timeline.

## Throughput

```sh
go build -pgo packaging/baton.pgo -o bin/release ./cmd/baton
versus="go run ./benchmarks versus --quick --keys 200000 --duration 2s --baton $PWD/bin/release"
$versus --valkey none --cases onsale-followed --gateway 3 --gateway-core 0 --direct=false \
  --pipelines 1 --connections all=1000   # or 16 and 256
$versus --cases 'mixed|writes|mixed-pipelined|writes-pipelined' --pipelines 64 \
  --connections mixed=512,writes=512,all=48 --durable=false --volatile --shards 6 --redis redis-server
$versus --cases 'mixed-pipelined|writes-pipelined' --pipelines 64 --connections all=48 --alone 0-7 --load-cpus 8-27
```

Three nodes and the gateway shared six quiet cores of an AMD EPYC, and a real disk. v0.3.0 and bda695dc took turns, three times. These are processor µs for each operation, as the median and range, and then the median in thousands a second. Connections were fixed, and write p99 was 16 to 27 ms through the gateway, and up to 13 directly.
Valkey and Redis had no durability. The targets were 1.5 times v0.3.0 through a gateway, at least Valkey's rate directly, and twice v0.3.0 on eight cores. All are **missed**, and single commands and a lone node are slower than in v0.3.0.

| | v0.3.0 | v0.4.0 | Valkey 9.1, one run | Redis 8.8, one run |
|---|--:|--:|--:|--:|
| The on-sale through a gateway, 1,000 connections | 36.0 (34.9 to 36.9); 142 | 39.2 (36.7 to 42.2); 124 | | |
| The same, 256 pipelines of 16 | 13.9 (13.1 to 15.3); 347 | 13.6 (12.8 to 15.5); 354 | | |
| Direct, 30% writes | 31.8 (30.6 to 32.6); 150 | 35.9 (33.8 to 37.0); 135 | 19.3; 311 | 18.3; 328 |
| All writes | 33.7 (33.4 to 33.7); 124 | 39.4 (34.4 to 40.1); 119 | 22.7; 265 | 20.2; 297 |
| 30% writes, pipelined | 5.8 (5.7 to 5.9); 768 | 6.0 (5.7 to 6.4); 776 | 3.3; 1,845 | 2.9; 2,086 |
| All writes, pipelined | 8.8 (7.9 to 10.6); 544 | 8.7 (8.1 to 9.9); 558 | 7.8; 767 | 5.6; 1,074 |
| One node on eight cores: 30% writes, pipelined | 3.6 (3.4 to 4.1); 1,543 | 3.9 (3.4 to 4.1); 1,126 | | |
| The same, all writes | 5.0 (4.7 to 5.7); 1,132 | 5.3 (4.7 to 5.5); 968 | | |

The journal has [the profile](struct-copies.md#the-profile-that-remains), what [confirming reads](roll-calls.md#what-it-costs) costs, and rough figures for [TLS](encryption.md#what-it-costs) and [much data](large-data.md).

## Overload

A gateway of one core, by `go run ./benchmarks surge --server-cpus 0-11 --load-cpus 12-19` on 32 quiet cores of an AMD EPYC. These are medians and ranges of three runs, recorded in 6f00924e.

| | v0.3.0 | v0.4.0 | Target |
|---|--:|--:|--:|
| Capacity with 1,000 pipelines, thousands a second | 290 (252–313) | 239 (217–263) | |
| Served at four times that, over it | 1.05 (0.83–1.11) | 0.97 (0.94–0.98) | 0.85 |
| Their p99, s | 5.5 (5.2–5.9) | 0.67 (0.64–0.67) | |
| Left in doubt, thousands | 270 (264–306) | 0 | 0 |
| Recovery, s | 5.3 (5.0–6.0) | 0.3 (0.2–0.3) | 1 |

The other cases are three runs at 24f3bbe8. Valkey 9.1 has two replicas and no durability.

| | Median and range | Target |
|---|--:|--:|
| Served in a surge of single commands, over the capacity for batches | **0.48** (0.42–0.60) | 0.85 |
| Left in doubt; recovery, s | 0; **2.2** (1.4 to over 9) | 0; 1 |
| Served by 15,000 connections, over 512 | 0.97 (0.79–1.01) | 0.8 |
| Others' p99 beside an overloaded event, over calm | 3.4 (2.9–4.4) | 5 |
| The same through another gateway | 2.0 (1.7–2.2) | 5 |
| Reads of one 16 KB key, thousands a second | 188 (168–225) | |
| The same over Valkey's | **0.92** (0.67–1.18) | 1 |
| With two gateways | **1.5** (1.0–1.6) | 1.8 |
| Holds on one tag, over Valkey's | **0.89** (0.84–1.09) | 1.2 |
| With four gateways | **0.88** (0.86–0.89) | 2 |

## Upgrades and gateways

`go run ./benchmarks rolling` at 59e65e91, and `crashes` at fe9ccc7f, on 32 cores of an AMD EPYC. Other work slowed two of the first one's three runs. Figures are medians, and rates are in thousands a second.

| | With it | Without |
|---|--:|--:|
| A [rolling upgrade](../docs/upgrading.md) at 70% of the peak: the slowest request | 32 ms; worst 50 | 17 ms; worst 84 |
| A [handover](../docs/gateway.md#replacing-a-gateway), likewise | 21 ms; worst 99 | 15 ms; worst 51 |
| [Hiding crashes](../docs/gateway.md#hiding-a-crash), on one core: commands one at a time | 51 | 47 |
| The same, in pipelines of 16 | 294 | 363 |
| The same, new connections | 10.4 | 14.7 |

## Archives and backups

```sh
go run ./benchmarks archive --rounds 1 --duration 5s --server-cpus 0-7 --load-cpus 8-19 --store /dev/shm
```

Four nodes on eight cores of an AMD EPYC hold 290 MB, and serve an on-sale through a gateway. Figures are medians and the worst of three runs. The first column is for earlier code, with `--rate 60000 --duration 8s`. The second is for f92e1311, and its age for e2c4a860. Its host was too busy to compare latency or throughput. [The journal](archive.md#what-it-costs) has every run.

| | At a third of the rate flat out | At 70% of it | Target |
|---|--:|--:|--:|
| Age of the newest mark at p99, s | 1.06, 1.08 | 1.14, 1.15 | 3 |
| Throughput flat out with an archive, over without | 0.99, **0.92** | | 0.93 |
| Write p99, likewise | **1.23, 1.30** | | 1.1 |
| The slowest write at a kill, likewise | 0.87, **1.13** | | 1.1 |
| A backup, over a synced copy of its files | | **4.4, 4.8** | 1.5 |
| The same with no load | | **2.9, 2.9** | 1.5 |
| A restore, over three such copies at once | | **3.2, 3.5** | 1.5 |

## Transactions across partitions

`go run ./benchmarks checkouts --keys 200000 --duration 2s` at 68783d42, on 32 virtual cores of an AMD EPYC. Figures are medians of three runs, with their ranges. [The journal](transactions.md) has the method.

| | Ratio |
|---|--:|
| The time of a lone checkout, over a lone write's | 3.05 (3.01–3.08) |
| The rate of checkouts on one event, over that of the same script in one slot | 0.63 (0.61–0.65) |
| With none, at 226f1c32: operations for each second of processor time, over a build without the feature | 0.99 (0.98–1.00) |
| With 5% checkouts, over none, at 226f1c32: the others' p99 | 1.31 (1.20–1.57) |
| The same: the slowest request at a kill | 1.21 (1.21–1.34) |
| The same at a freeze, at fa669c7f | 1.05 (1.03–1.16) |

## What timing fe426946 taught

At first the two commits took turns every two minutes, while the cores waited 35 to 542 s a run for their host. fe426946 served 0.5 to 0.75 of what 1b2439f8 did. Through a gateway that was 85,000 a second (84–89) against 122,000 (75–142), and with pipelines 208,000 (192–263) against 325,000 (192–338). A wrong filter lost that sitting's failover trials.

We repeated four of the cases with turns of a few seconds, and got 0.83 to 1.03. So most of the gap was probably the host's, but direct clients do lose. The manual gives both sittings.

The gain at a kill, 25 ms against 31 above, did not show in the medians of nine new trials, though it did in their one quiet run.

## Later: the fixes between v0.4.0 and v0.4.1

These use the manual's commands for failover and throughput, with plain builds and `--trials 3`. Each figure is the median and range of three turns, in which the cores waited under 1 s.

| | v0.4.0 (50838410) | 13e41897 |
|---|--:|--:|
| The slowest request at a kill, ms | 21 (19–25) | 21 (20–22) |
| At a freeze | 64 (64–66) | 64 (61–68) |
| The on-sale through a gateway, 1,000 connections, thousands a second | 111 (108–116) | 85 (82–93) |
| The same, 256 pipelines of 16 | 290 (285–306) | 245 (242–262) |
| Direct, 30% writes | 123 (121–131) | 120 (117–125) |
| The same, pipelined | 687 (637–695) | 669 (579–679) |

A gateway serves 15 to 23% less, mainly since [each read waits for the input that came before it](bugs/read-passed-a-subscription.md). An `MGET`, `MSET` or `DEL` across slots is [slower for being atomic](bare-commands.md).
