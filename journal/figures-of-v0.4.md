# The figures of v0.4

They are for v0.4.0 at fe426946 unless a section names another commit, beside v0.3.0 (1b2439f8) and the first version (32ba10a). Each write was synced on three copies, and every answer was checked. The nodes shared six cores and one disk of a virtual AMD EPYC with 32 cores, on loopback. Versions took turns, three times. Compare only within a table.

```sh
go build -pgo packaging/baton.pgo -o bin/new ./cmd/baton   # as a release is built
both="--baton $PWD/bin/old --baton $PWD/bin/new"           # bin/old is a plain build of the earlier commit
versus="go run ./benchmarks versus $both --quick --keys 200000 --duration 2s"
```

## Failover

```sh
go run ./benchmarks failover $both --gateway 4 --keys 100000 --events 'kill|freeze' --trials 5 --calm-every 9 --rate 150000 --outage 500ms
```

Four nodes serve an on-sale through a gateway, at 150,000 operations a second. These figures are from 62e4962e, in four turns. Times are in ms, as the median and the worst of 20 trials.

| | v0.3.0 | v0.4.0 | Target |
|---|--:|--:|---|
| A node is killed: the slowest request | 34, 46 | 25, 37 | 17: **missed** |
| The slowest stream | 41, 54 | 44, 52 | |
| The slowest request while healing | 35, 145 | 29, 35 | |
| Write p99 while healing, over before | 2.3, 10.5 | 2.0, 2.8 | 1.5: **missed** |
| Seconds on two copies | 3.0, 4.1 | 3.1, 4.1 | |
| A node is frozen: the slowest request | 97, 129 | 64, 75 | 53: **missed** |
| The slowest stream | 103, 130 | 105, 120 | |
| The slowest request while healing | 27, 35 | 28, 38 | |
| Write p99 while healing, over before | 1.7, 2.5 | 1.9, 2.9 | 1.5: **missed** |

| The slowest request, in fewer trials | Trials | v0.3.0 | v0.4.0 | Target |
|---|--:|--:|--:|---|
| No fault | 8 | 20, 25 | 18, 30 | |
| `--events cut` | 5 | 91, 123 | 66, 97 | 50: **missed** |
| `--events kill-controller` | 5 | 43, 55 | 30, 40 | 1.1 times another node's: **missed** |
| `--events freeze-controller` | 5 | 101, 105 | 66, 73 | The same: met |
| A kill, with `--round-trip 1ms` | 4 | 57, 96 | 27, 53 | |
| A freeze, likewise | 4 | 115, 117 | 110, 128 | |

With that round trip, write p99 was often near 30 ms before the fault, and the failure was noticed later. The cores waited 3 s at most. No live node was failed over.

## Throughput

```sh
$versus --valkey none --cases onsale-followed --gateway 3 --gateway-core 0 --direct=false \
  --pipelines 1 --connections all=1000   # or 16 and 256
$versus --valkey none --cases 'mixed|mixed-pipelined' --pipelines 64 --connections mixed=512,all=48
```

Three nodes and the gateway share the six cores, in the same runs as above. These are thousands of operations a second, as the median and range, and then processor µs for each. Connections were fixed, and write p99 was 16 to 30 ms through the gateway, and 6 to 15 directly.
The target of 1.5 times v0.3.0 through a gateway is **missed**.

| | v0.3.0 | v0.4.0 |
|---|--:|--:|
| The on-sale through a gateway, 1,000 connections | 122 (119–151); 37.7 | 119 (116–139); 38.0 |
| The same, 256 pipelines of 16 | 313 (308–389); 13.8 | 324 (316–384); 13.4 |
| Direct, 30% writes | 137 (126–161); 30.7 | 130 (120–132); 34.6 |
| The same, pipelined | 860 (639–914); 4.8 | 712 (700–836); 5.7 |

### Beside Valkey and Redis

```sh
$versus --cases 'mixed|writes|mixed-pipelined|writes-pipelined' --pipelines 64 \
  --connections mixed=512,writes=512,all=48 --durable=false --volatile --shards 6 --redis redis-server
$versus --cases 'mixed-pipelined|writes-pipelined' --pipelines 64 --connections all=48 --alone 0-7 --load-cpus 8-27
```

Clients are direct, and Valkey and Redis have no durability. **This sitting was noisy:** turns were two minutes apart, and the cores waited 35 to 542 s. The table above compares the releases better.
The targets of Valkey's rate, and of twice v0.3.0 on eight cores, are **missed**.

| Thousands a second | v0.3.0 | v0.4.0 | Valkey 9.1 | Redis 8.8 |
|---|--:|--:|--:|--:|
| 30% writes | 132 (74–144) | 85 (83–110) | 351 (347–384) | 359 (298–393) |
| All writes | 116 (57–129) | 84 (55–88) | 286 (258–315) | 306 (261–313) |
| 30% writes, pipelined | 797 (440–799) | 429 (425–559) | 1,959 (1,747–2,113) | 2,290 (1,830–2,553) |
| All writes, pipelined | 553 (385–569) | 390 (319–414) | 801 (778–910) | 1,045 (855–1,146) |
| One node on eight cores: 30% writes, pipelined | 1,519 (1,048–1,598) | 708 (616–1,113) | | |
| The same, all writes | 1,187 (766–1,250) | 894 (550–1,026) | | |

The journal has [the profile](struct-copies.md#the-profile-that-remains), what [confirming reads](roll-calls.md#what-it-costs) costs, and rough figures for [TLS](encryption.md#what-it-costs) and [much data](large-data.md).

## Beside the first version

32ba10a has no gateway, so clients are direct, with no consumers. Throughput is by the second command under [Throughput](#throughput). For a fault, run `taskset -c 0-5 baton up` and this load, and send node n2 `SIGKILL`, or `SIGSTOP` for 0.8 s. The cores waited under 0.3 s.

```sh
taskset -c 6-19 bin/new bench onsale --keys 100000 --rate 150000 --connections 256 --pipeline 32 --consumers 0 --resend --duration 2500ms
```

| Median and range | 32ba10a | v0.4.0 |
|---|--:|--:|
| The slowest request at a kill, ms | 175 (144–177) | 30 (24–30) |
| At a freeze | 375 (366–414) | 68 (66–70) |
| 30% writes, thousands a second | 145 (139–148) | 145 (133–153) |
| The same, pipelined | 684 (650–796) | 796 (789–832) |

## Upgrades and handovers

`go run ./benchmarks rolling --keys 100000 --rounds 1` offers 70% of the peak, which came to 75,000 to 135,000 operations a second. It used a plain build of 5f306534. No request failed, and the cores waited 1 to 5 s.

| The slowest request in ms: median, worst | With it | Calm | Target: twice calm |
|---|--:|--:|---|
| A [rolling upgrade](../docs/upgrading.md), three times | 35, 38 | 21, 21 | Met; the worst run took 1.95 times |
| A [handover](../docs/gateway.md#replacing-a-gateway), fifteen times | 20, 50 | 15, 21 | Met by fourteen; one **missed**, at 2.8 times |

## Transactions across partitions

```sh
go build -o bin/with ./cmd/baton && scripts/without-transactions bin/without
checkouts="go run ./benchmarks checkouts --baton $PWD/bin/with --keys 200000 --server-cpus 0-15 --load-cpus 16-27 --gateway 4 --gateway-core 28"
$checkouts --cases none --rounds 4 --duration 4s --baton $PWD/bin/without
$checkouts --cases 'lone|hot' --rounds 3 --duration 2s
$checkouts --cases 'kill|freeze' --rounds 4 --duration 2s
```

Four nodes share 16 cores, at 5f306534. The cores waited 6 to 51 s. [The journal](transactions.md#what-it-costs) has every run.

| Three runs | Median, worst | Target |
|---|--:|---|
| An on-sale with no such transactions: operations for its processor time, over a build without them | 0.99, 0.98 | 0.99: met by the median, within the noise |
| A lone checkout, over a lone write's time | 3.00, 3.05 | 3.5: met |
| Checkouts on one event (27,000 a second), over their rate in one slot | 0.39, 0.38 | 0.4: **missed** |
| The slowest request at a kill with 5% checkouts (31 ms), over that with none | 1.76, 1.90 | 1.25: **missed** |
| The same at a freeze (64 ms) | 1.14, 1.17 | 1.25: met |

## Archives and backups

```sh
go run ./benchmarks archive --rounds 1 --duration 5s --server-cpus 0-7 --load-cpus 8-19 --store /dev/shm   # and with --turns kill
```

Four nodes on eight cores hold 300 MB, at 5f306534. The load is 70% of the rate flat out, or 310,000 to 356,000 operations a second. The archive is in memory, so a bucket's round trips would add to its age. The cores waited 3 s at most.

| | Trials | Median, worst | Target |
|---|--:|--:|---|
| The age of the newest mark at p99, s | 3 | 1.26, 1.28 | 3: met |
| The slowest request at a kill with an archive (41 ms), over that without | 6 | 1.26, 1.51 | 1.1: **missed** |
| An idle cluster's backup, over copying its files | 6 | 2.3, 2.4 | 1.5: **missed** |
| The same under load | 6 | 3.8, 4.1 | 1.5: **missed** |
| A restore, over making three copies at once | 6 | 3.4, 3.7 | 1.5: **missed** |

## Measured at earlier commits

These are medians of three runs, at earlier commits of v0.4.0. Bold marks a miss or a loss. [The journal](figures-before-fe426946.md#overload) has their commands, worst runs and further cases.

| | Figure | Target | Commit |
|---|--:|--:|---|
| A gateway core's capacity with 1,000 pipelines, over v0.3.0's | **0.82** | | 6f00924e |
| Reads of a hot key, and holds on one tag, over Valkey's | **0.89; 0.81** | 1; 1.2 | 3c4874f0 |
| A gateway core's on-sale, thousands a second: single commands; pipelines | 47; 363 | | fe9ccc7f |
| The same while it [hides crashes](../docs/gateway.md#hiding-a-crash) | 51; 294 | | fe9ccc7f |
| Other requests' p99 with 5% checkouts, over that with none | **1.12** | 1.1 | 841c7c57 |
| With an archive, over without: throughput; write p99 at 70% of the peak | 0.96; **1.7** | 0.93; 1.1 | f050c433 |

This release has not been measured for streams' throughput, messages, cuts or most kinds of command. The journal has [those figures up to v0.3.0](figures-up-to-1b2439f8.md), where many targets were **missed**.
