# The fleets of format level 4

[The manual](../docs/fleet.md) has the present figures.

**No run lost a write or gave a wrong answer, but most targets for errors and speed were missed.**

The figures come from virtual machines in three zones, with default settings except for `--history-budget` and `--allow-plaintext`. Each is from one run unless more are listed.
The machines' packets pass through tunnels on their own cores, and processors differ by up to a factor of two. **Their hosts were overcommitted:** they took about a tenth of the median node's cores,
and 30 to 60% of several machines' at any time. So these runs show Baton on bad machines, and cannot be compared with [earlier fleets](figures-of-earlier-fleets.md).
[Benchmarking](../docs/benchmarking.md#on-several-machines) describes the programs, and [the journal](fleet.md#sixty-and-a-thousand-at-format-level-4) the misses.

## Sixty machines

Sixty nodes of four cores held 1,024 partitions, at 56a063b5. Each had 0.5 GiB of keys during the upgrade, and then 4.2 GiB, which is under a quarter of the 20 GB aimed at.
Thirty machines of eight cores each ran a gateway, with one worker for the faults and otherwise two, and this load:

```sh
baton bench onsale --gateway 127.0.0.1:6379 --mix sections --keys 300000 --rate 50000 --duration 410s \
    --connections 2048 --pipeline 64 --threads 2 --consumers 0 --probe=false --resend --timeout 60s --json --by-second
```

That is 1.5M operations a second, with a fifth on one event. The upgrade had 1M keys for each machine. Another machine ran `shoppers`, which is 100 go-redis clients on default options, with a gateway of its own.
Under this load a bare round trip took 17 ms, with a p99 of 77. A lone write took 43 and 356, and a bare relay that syncs three copies 33 and 135.

| Target | Result | |
|---|---|---|
| A surge to 6M a second is served through a failure, with nothing in doubt | 2.9M to 4.3M were served, and many writes were in doubt | **missed** |
| A rolling upgrade from 1b2439f8 gives no error | None for the shoppers. Of the load's 796M operations, 11,458 attempts got `UNAVAILABLE` and 708 `UNKNOWN`. | **missed** |
| A limping zone gives no error | None for the shoppers. In the second of two trials, which included the controller, the load got errors on 28 of 30 gateways. | **missed** |
| A failure's slowest request is within 1.5 times the calm one | So for the shoppers in 13 of 14 faults, but the calm one took 0.8 s | too noisy to tell |

The upgrade's load covered 58 of the 60 restarts, in nine minutes. All its `UNKNOWN`s and nine tenths of its other errors were on one gateway, whose host had taken five of its eight cores.
A separate run of 50 s included `baton upgrade --finish`, and had 6,032 `UNAVAILABLE`s.

### Faults

Each fault lasted 5 s, and a limp 8 s, in which a node is stopped for 150 ms in every 200. Times are the shoppers' slowest request, in ms, for each trial. They had no error.
In the minute before the faults, the slowest of ten seconds was about 800 at the median, and from 558 to 1,224.

| Fault | Until it was undone | In the next 14 s |
|---|--:|--:|
| A node is killed | 700, 696, 529 | 798, 778, 778 |
| frozen | 662, 617, 716 | 657, 763, 1,015 |
| cut off | 719 | 529 |
| limps | 419 | 577 |
| The controller is killed | 471 | 535 |
| frozen | 480 | 751 |
| A zone is killed | 372 | 847 |
| frozen | **1,668** | 1,114 |
| limps | 917, 1,070 | 527, 935 |

The heavy load fared much worse, and had errors between the faults too. It served 611M operations and shed 3M, and 7.7M attempts got `UNAVAILABLE` and 26,565 `UNKNOWN`.
Over nine tenths of the errors were on three gateways whose machines were starved, where the slowest request took 60 s.

### Surges

Each offered 6M a second. What was not served was refused by the gateways, or queued in the load and was shed. These runs predate the [fixes for doubt in a surge](earlier-releases.md), which have not run on a fleet.

| Surge | Served a second | `UNKNOWN` |
|---|--:|--:|
| 20 s, with no fault | 2.9M | 242,918 |
| 20 s, with a kill | 3.7M | 57,432 |
| 20 s, with a freeze | 4.1M | 26,320 |
| 30 s, with a kill, twice; 59 nodes, and gateways of a slightly later commit | 4.3M, 4.1M | 8,184 and 119,472 |

The median node used about 1.4 of its four cores. The shoppers got two `UNKNOWN`s in the last surge, which were their only errors in 1.9M requests.

### Checks

No check of any load failed. One machine was lost for good during the surges, and the 240M keys that had been loaded before the faults were then read back.

`baton-faults check` **passed** a record of 228,000 calls, with its limits of 5 s, in 51 s and 1 GiB. That record covered another 110 s at 1.5M a second, with two kills, a frozen controller and a frozen zone.
A record of the faults above, on 18 partitions, gave **no verdict**: its consumers could not keep up with the load, and it was stopped.

## Nine machines

Nine nodes of four cores ran for 30 minutes at 10074cfd, behind three gateways. Every 15 s the load changed between rest, 75,000 a second and flat out, which was 747,000 at the median and 436,000 at worst.

**Live nodes were failed over six times,** and two lost their roles for being slow. Each time, the host was taking half of that machine's cores or more. The controller never changed.
Of 813M operations none was in doubt or given up, 2,120 attempts got `UNAVAILABLE`, and the slowest write took 1.5 s.

## A thousand nodes

Eight nodes ran on each of 123 to 125 machines of two cores, with 16,384 partitions. About sixty machines ran `baton bench kv --zipf 0` flat out, straight to the nodes, with 180 connections to each and 32 requests in flight on each.

The first three rows are from the same machines, and the last two from others. Each large cluster ran for about 2.5 minutes.

| Cluster | Served a second for each node | Live nodes failed over | Changes of controller |
|---|---|---|---|
| 1,000 nodes at 8ddf9c76, with one controller killed | 5,500 | 16 | 15 |
| The same, with the three zones cut apart for 12 s | 5,600 before, and 4,500 to 5,600 after | 9 | 9 |
| At b1e236ab, before [its voters took turns](large-cluster-outage.md), with two controllers killed | About 3,200 | About 140 | 12 |
| 1,000 nodes of 1b2439f8 | About 6,300 | Not counted | None under the load |
| 64 nodes at b99857c4, three runs | 5,800 to 6,300 | None under the load | |

The target of no live node failed over is **missed**. The rate for each node is 0.87 to 0.95 of that among 64, where the target is 0.9, but those were other machines.
In the first run no permit ended. Of 304M operations 74,000 were given up, 4,027 got `UNKNOWN`, and the slowest write took 27 s, where the median was 0.9.
In the second, every node stopped serving during the cut, as it must. All had their permits back within 5 s of its end, and a controller within 11. No check of either load failed. `baton init` took 26 and 23 s.
