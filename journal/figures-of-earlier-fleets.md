# The figures of earlier fleets

These are from before format level 4. [The manual](../docs/fleet.md) has the present ones.

These figures come from separate virtual machines in three zones, with default settings except for `--history-budget`. Each is from **one run**.
The machines' packets pass through tunnels on their own cores, so the network is slow and uneven, and their hosts take some of their time. Processors differ by up to a factor of two.
A bare round trip takes 2 to 5 ms under load, with a p99 of about 20. [Benchmarking](../docs/benchmarking.md#on-several-machines) describes the programs, and [the journal](fleet.md#sixty-machines-through-gateways) the misses.

## Sixty machines

Sixty nodes of four cores held 1,024 partitions and 100M keys, at 51af723. Thirty machines of eight cores each ran a gateway with one worker, and this load:

```sh
baton bench onsale --gateway 127.0.0.1:6379 --mix sections --keys 3333334 --rate 50000 --duration 10m \
    --connections 2048 --pipeline 64 --threads 2 --consumers 0 --probe=false --resend --timeout 60s --json --by-second
```

All shared the event's 64 tags. Their other keys were their own, so the hottest of those was less hot than in one Zipf. Another machine ran `lone` and `shoppers`, with a gateway of its own.

| Ten minutes at 1.5M operations a second | p50, ms | p99 | Target | |
|---|--:|--:|---|---|
| Served: all, with no error or failover | | | | met |
| A bare relay that syncs three copies | 18 | 50 | | |
| A lone write | 24 | 75 | 1.5 times the relay | met, with nothing to spare at p99 |
| The same through a gateway | 25 | 77 | | just over at p99 |
| A lone read | 11 | 62 | | |
| The on-sale's writes, on the median load machine | 44 | 127 | twice the relay | **missed**: 2.4 and 2.6 times |
| The same on the worst | 78 | 328 | | |
| The fraud scorer's lag: every key, 8 processes | 58 | 116 | p99 under 250 | met |
| The indexer's lag: 32 processes, the last four minutes | 44 | 111 | p99 under 250 | met, for those minutes |

The indexer began as 16 processes with 13 GiB each. That was too little memory for 50M carts, and some fell over a minute behind, so 16 more were added in the third minute.
A node used 0.9 of a core, and its machine 2.5.

### Faults

The same load went on. Each fault lasted 5 s, and a limp 8 s, in which a node is stopped for 150 ms in every 200. A machine that lost power reset its connections.
Times are the slowest request of 100 go-redis clients on default options, in ms. **They had no error, no lost write and no double count** in 960,000 requests.
With no fault, the slowest request of ten seconds was 198 at the median, and from 126 to 478. The targets count from 198, and bold figures miss them. One trial cannot tell a narrow miss from noise.

| Fault | Until it was undone | Target | Then until healthy; target 298 | Seconds until healthy | The heavy load's slowest; calm 517 |
|---|--:|--:|--:|--:|--:|
| A node is killed | 172 | 348 | **300** | 11 | 418 |
| frozen | 219 | 348 | 225 | 6 | 426 |
| cut off | **356** | 348 | 202 | 10 | 555 |
| loses power | **356** | 348 | 297 | 15 | 550 |
| limps | 326 | 348 | **506** | 11 | 797 |
| The controller is killed | 294 | 398 | 193 | 10 | 518 |
| frozen | **494** | 398 | 189 | 5 | 681 |
| cut off | **524** | 398 | 190 | 8 | 740 |
| loses power | **521** | 398 | 277 | 14 | 687 |
| limps | **595**; 141 after its first second | 398 | 124 | 12 | 930 |
| A zone is killed | 336 | 698 | **522** | 16 | 887 |
| frozen | 542 | 698 | 280 | 7 | 872 |
| cut off | 432 | 698 | **781** | 12 | 1,297 |
| loses power | 536 | 698 | **388** | 16 | 1,071 |
| limps | **1,287** | 698 | **541** | 12 | 2,861 |

While a zone limped, 177 or more of the heavy load's requests passed the gateways' timeout and **got errors**. No other fault kept one waiting that long.
Over all these faults the indexer's lag had a p99 of 157 ms. That of the two scorers' machines that were read was 618.

- **A fourfold surge** offered 6M a second for a minute, and about 5.3M were served. The rest queued in the load and were shed, and the overloaded gateways timed out about 126,000 requests.
  Their single workers were saturated. The stock clients, on a gateway of their own, had no error and waited at most 443 ms.
- **All nodes lost power** for 6 s. Service was back about 16 s after the cut, which **misses** the target of 10. Nodes took 3 to 10 s to load 1.5 GiB each, and the second controller lasted.
- **No check of the load failed,** and all 100M keys were then read back. `baton-faults check` gave **no verdict** on this run: three of its four records did not fit in 32 GiB, and the fourth was not finished in time.

### False alarms

| Cluster and load | Live nodes that were failed over |
|---|--:|
| Sixty, ten calm minutes | 0 |
| Sixty, nine minutes of faults | 1, which was back in 60 ms; the slowest request took 337 ms |
| Sixty, the surge's minute | 2; at most 317 ms |
| Sixty, flat out: preloading for two minutes, and reading back | 2, and 9 |
| Nine of four cores, five minutes, with faults and half a minute of surge | 1; 144 ms |
| Nine of two cores, ten minutes, with faults and a minute of 2 ms added to every round trip | 0 |

## Nine machines

Each node had the same load as above, 25,000 a second. The rows are at 61b4b88, and the last at 51af723.

| p50 and p99, ms | A lone write | The relay | Ratio; target 1.5 | A lone read | A bare round trip |
|---|--:|--:|---|--:|--:|
| Four cores | 11.7, 45 | 9.3, 36 | 1.3, 1.3 | 2.5, 26 | 2.2, 16 |
| A second run | 9.7, 70 | 7.9, 38 | 1.2, **1.9** | 2.3, 35 | 2.0, 16 |
| A third | 10.7, 31 | 9.1, 24 | 1.2, 1.3 | 2.6, 17 | 2.3, 11 |
| Two cores | 27, 87 | 10.3, 38 | **2.6, 2.3** | 5.2, 53 | 2.2, 23 |

Two cores carry that load, but **miss** the target. Give such a node four.

At 754f3ef, nine nodes of four cores with 1.5 GiB each **all lost power** for 6 s under that load. They loaded in 1.9 to 4.2 s, and stock clients were served again about 10 s after the cut.
`baton-faults check` passed a record of that run, whose longest wait for a write was 11.5 s. On the idle nine, one hash tag took 30,000 and 36,000 calls a second of the seat script, from 64 connections.

### Beside Valkey Cluster

Both ran in turn on the same nine machines of two cores, under an on-sale of 100,000 a second sent straight to the nodes. Baton was at 51af723. Valkey 9.1 had three shards of three copies,
a node timeout of 500 ms and a log synced each second, and each fault struck a primary. It confirms a write from one node's memory, so its median write took 4 ms against Baton's 15.

Each cell has go-redis's slowest request in ms, then what else went wrong.

| Fault | Baton, through a gateway | Baton, cluster client | Valkey, cluster client |
|---|---|---|---|
| Killed | 98 | 496; 4 errors, 3 double counts | 610; 118 errors |
| Frozen | 226 | 5,106; 6 double counts | 5,077; 81 lost writes |
| Limping | 256 | 394 | 180 |
| Cut off | 122 | 5,084; 1 double count | 6,138; 15 errors |
| Power cut | 200 | 1,404; 11 errors, 6 double counts | 1,016; 30 errors, 1 lost write |

The cluster client waits out its own timeout on a silent node, and [resends writes that are in doubt](../docs/clients.md#resends). The gateway removes both costs. The load also found 9 stale reads on Valkey, and none on Baton.

## A thousand nodes

Eight nodes ran on each of 125 machines of two cores, with 16,384 partitions, at 754f3ef. Faults struck an on-sale of 110,000 a second, soon after a closed loop.
They were timed by a light on-sale's slowest request, which was 0.2 to 0.5 s in the seconds before them. Its probes add about 60,000 writes a second, and leave the machines no time to spare.

| Figure | Result | Target | |
|---|---|---|---|
| Formed | 19 s | | |
| A machine loses power | 0.65 s; 3.6 s in a second run, without probes, when the controller stalled too | 1 s | met in one run of two |
| 13 machines are cut off for 10 s | 2.8 s; 1.5 s without probes | 2.5 s | **missed** |
| They come back | 2.6 s; 1.7 s without probes | | the controller stayed |
| A closed loop, `bench kv --zipf 0`, from 60 machines | 4,000 a second for each node | 80% of the 5,090 at 64 nodes | **missed**: 79% |
| Live nodes failed over by that loop, and by its preloading | 1, and 21 with a change of controller | | none at 64 nodes |
| The median idle node after such loads, at dbf8663 | 1.7% of a core, 61 MiB, 26 connections, 10 kB/s | [1.5%, 31 MiB, 26, 12](figures-at-679f921.md#a-thousand-nodes) | **missed**, though the target is a fresh node's |

Both closed loops had 180 connections to each node, with 32 requests in flight on each. No check of the load failed. The longest wait of a probe was 4.2 s, as the 13 machines came back.
At dbf8663, `baton-faults check` passed a record of 231,000 calls through both faults. It was not given their times, so it did not judge waits.

## A thousand nodes that stopped

These had the load of [the next figures](figures-of-fleets-at-level-4.md#a-thousand-nodes), before [the voters took turns](large-cluster-outage.md).

| Cluster | Served a second for each node | Failovers from the layout on, in about 2.5 minutes |
|---|---|---|
| 64 nodes at b99857c4, three runs | 5,800 to 6,300 | None under the load |
| 984 nodes with 4b0625c0's forwarders | About 4,300, which **misses** the target of 0.9 times that | 175, and three changes of controller; the target is none |
| The same again | About 4,000, and **nothing after half a minute** | 271, and then no controller |
| 1,000 nodes of 1b2439f8 | About 6,300 | Not counted. The controller did not change under the load. |

Most of those failovers came before the timed load, and many were of a few starved machines. `baton init` did not see any of these large clusters healthy within 36 s, where 1b2439f8 took 24.
Through a seed whose machine was starved, forming took 70 and 140 s.
