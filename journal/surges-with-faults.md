# Surges with faults, and the drills at sixty nodes

It follows [credit](credit.md), [many-links](many-links.md) and [the pulse](pulse.md). It measures what they had left, and gives the causes of the misses.

## The surge

`benchmarks surge --after 3s` at 359de358, with two consumers. A fault begins half a second into the surge, and lasts to its end. Two clusters of four nodes ran at a time, each on half of a machine of 32 cores, with one disk.
Each figure is the range of three runs, and the host held the cores back in the first. Bold marks a miss. The share is of the healthy cluster's rate in a closed loop, which understates the capacity through 64 gateways and on sixty nodes.

| Nodes; gateways | Case | `UNKNOWN` | Served, over that rate | p99, s | Recovery, s |
|---|---|--:|--:|--:|--:|
| Target | | 0 | 0.9 | 0.4 | 1 |
| 4; 1 | No fault | 0 | **0.62**–1.07 | 0.29–0.33 | 0.5 |
| | A kill | 0 | **0.56**–0.93 | 0.28–0.34 | 0.2–0.5 |
| | A freeze | 0 | **0.55–0.86** | 0.29–0.31 | 0.5–0.6 |
| | A slow node | 0 | **0.56–0.65** | 0.39–**0.46** | 0.5 |
| | A slow link | 0 | **0.46–0.67** | **0.42–0.47** | 0.5–0.6 |
| 4; 16 | No fault | 0 | **0.76**–0.94 | 0.30–0.31 | 0.4–0.5 |
| | Single commands | 0 | **0.81**–0.96 | 0.30–**0.404** | 0.5 |
| | A kill | 0 | **0.83**–0.90 | 0.29–0.30 | 0.4 |
| | A freeze | 0 | **0.82**–1.03 | 0.24–0.32 | 0.5–0.7 |
| | A slow node | 0 | **0.31–0.39** | **0.79–1.44** | **1.8–2.2** |
| | A slow link | 0 | **0.76–0.84** | 0.39–**0.50** | 0.4–**2.2** |
| 4; 64 | No fault | 0 | 1.32–1.85 | 0.35–**0.45** | 0.5 |
| | A kill | 0 | 0.94–1.34 | **0.404–0.72** | 0.4–0.5 |
| | A freeze | 0 | 1.24–1.37 | **0.83–0.92** | 0.6–**1.3** |
| | A slow node | **832–1,690** | **0.25–0.45** | **2.2–5.0** | **over 2.5** |
| | A slow link | **16**, 0, 0 | **0.86**–0.95 | **1.1–1.9** | 0.7 to **over 2.5** |
| 60; 16 | No fault | 0 | 2.32–2.34 | 0.38–**0.405** | 0.5–0.6 |
| One run each | A kill | 0 | 2.42 | 0.34 | 0.5 |
| | A freeze | 0 | 2.74 | 0.34 | 0.5 |
| | A slow node | 0 | 2.22 | **0.56** | 0.5 |
| | A slow link | **10** | 2.20 | **1.34** | 0.9 |

**Not measured:** sixty nodes through 1 and 64 gateways, single commands through those, and the rate with no overload beside a build without credit. Credit's count of instructions is [0.9%](credit.md#what-each-piece-gains). [Sixty machines](fleet.md#writes-in-doubt) also left writes in doubt.

| Miss | Where the time goes |
|---|---|
| Served, through one gateway | Its core, which also reads and refuses the excess. The share falls as the closed loop's rate rises, since four times that is offered. See below. |
| Served, through 16 with no fault | Not traced. The low run is the one in which the host held the cores back. |
| Served, with a fault | A quarter of the nodes is gone or slow, and the share is still of all four. |
| A slow node | Not traced, and nothing was tried: these runs came after the last change of code. Our guess is that pauses of 12 ms are too short for it to be found slow, so it keeps its roles. It has a copy of three partitions in four, so writes wait for it on links whose own nodes are well. |
| A slow link, through 64 gateways and on sixty nodes | Not traced. It is narrowed to a fifth of the closed loop's rate, which on sixty nodes is an eleventh of what it carried. |
| p99 through 64 gateways, with a kill or a freeze | Not traced. Sixteen gateways share each core there, and a fault that comes as a crowd forms may still [excuse it](credit.md#what-failed). |

## Large clusters

| | Target | Measured |
|---|---|---|
| 105 starved nodes, ten seeds: false failovers | 0 | **1 and 2** in two seeds, and none in eight |
| New controllers | 0 | 0 |
| The longest role change or stream request, at sixty nodes: `stampede` | 5 s | 0.18–0.28 s, three runs |
| `laggards`, full length | 5 s | A pause of 1.7 s, and a stream's wait of 2.3 s. One run. |
| `churn`, full length | 5 s | **No result.** |
| `churn`, with a ninth of its handovers and one kill of eight | 5 s | A pause of 0.38–0.47 s. Connecting took up to 0.32 s, and then a first change up to 0.56 s. Six runs. |
| The slowest request at a kill and a freeze | No worse | Not measured here. [The manual](../docs/performance.md#failover) has it. |
| Healing, over the disk's limit, and write p99 meanwhile | 2.5; no worse | Not measured again. [At 2 GB a node](fills-in-turn.md#results) it was **missed** in part, and 4 GB and a drain have not been timed. |

**The 105 nodes** had [the prototype's load](pulse.md#what-was-tried), at 359de358, four clusters at a time. Their threads waited a hundred times as long as they ran, and the collector's pauses reached 0.5 to 0.9 s. The three failovers were not traced.
One to seven nodes a run were found slow, and direct clients got up to 328 `UNKNOWN`s and 51,000 refusals. No answer was wrong. Two more seeds had no failover.

**The drills** gave the nodes 26 cores, and had six of their own. `churn` kept its 32 workers on every node. It failed on four to seven cores, and its short runs pass here.

- Full `churn` needs about 280 s at the 350 handovers a second of the short runs. Its one run, at 4c7b894d, was stopped after 400 s, in which the host withheld a fifth of the cores. It prints nothing before its end, so **a hang is not ruled out.**
- `laggards` met the same host. Handovers went at 85% of their speed, with a standard error of 16%, against a limit of 80%. One direct write got `UNKNOWN`, and the checker passed.
- The short runs of `churn` timed connecting and the first change apart. A second reader took that back, since it gave each the 5 s that both had shared. Their sum was under 0.9 s.

## One gateway's p99

A gateway of one core, under 1,000 pipelines, is itself the limit, so its clients wait in the worker's line. That is meant to go round in two periods, or 225 ms. But p99 was over twice the median. We counted how each turn ended.

- **Over half of the turns were cut short,** by a write that waited a moment for its client's read. The client then went to the back of the line with its old input, while new input came in ahead of it. It now goes on with the rest of its turn, if it is back within a period.
- **Turns are shorter while the gateway refuses:** the line goes round in 1.25 periods.
- **That served less, which we had not foreseen.** A client in line was read at each packet, to look for subscriptions, until 16 KiB waited. Reads were 18% of the core, and shorter waits kept more clients under that size. We then read a flood only at its turn, and took that back: a read could pass a subscription in it, which hangs a Celery caller. The figures here were taken with it.

| Three runs each, two at a time on one machine | Served, over the capacity | p99, s |
|---|--:|--:|
| Before (six runs) | 0.64–0.85 | 0.66–0.91 |
| Turns go on | 0.50–0.61 | 0.48–0.50 |
| And are shorter | 0.49–0.68 | 0.28–0.32 |
| **One at a time, in turn** | | |
| Before | 0.57, 0.90, 0.82 | 1.07, 0.63, 0.79 |
| Both, and floods are read at their turn | 1.03, 0.99, **0.37** | 0.27, 0.30, 0.31 |

The two lowest shares there came with the highest capacities, 340,000 and 373,000 a second, where the core also has to read and refuse over a million commands a second. Those runs were not profiled.

**Not built:** refusing a client's oldest commands and serving its newest. That should give short waits with long turns, but the whole input must be read first.

## False failovers on sixty machines

Nine live nodes were failed over in seven minutes. Eight had a host take their cores just then, which stops the pulse too. Most were accused after 50 to 100 ms, and eight were back within 75 ms more.

A node already raised its timeout after mistakes about two of its own peers. Among sixty it has few peers, and seldom meets two. So in a cluster of over 16, **every node now learns from the map:** after two false failovers of different nodes within ten minutes, it waits 150 ms longer.
Of eight simulated nodes that each stop for 110 ms, seven or eight were failed over, and now two are (`TestALargeClusterLearnsFromTwoFalseFailovers`).

It cannot prevent the first two, and a real freeze is then noticed that much later. Its gain on separate machines has not been measured by itself. A thousand nodes, which had it, [still failed live ones over](fleet.md#the-thousand), and so did the sixty.

## A second reading

| Rule | Found |
|---|---|
| The controller stays among crowded peers | [It also stayed with a hung disk.](bugs/a-controller-stayed-with-a-hung-disk.md) |
| Credit's refusals | [A batch was taken for a flood,](bugs/a-batch-was-taken-for-a-flood.md) and our first fix cost sixty machines 40%. |
| A partition that stays out | [A write in doubt froze its connection.](bugs/a-write-in-doubt-froze-its-connection.md) |
| The divided windows | Nothing, by reading. But a node counted closed links for 5 s, so a few waiting clients passed for a crowd. One of 1,270 new seeds showed it (`transactions` 7220036 at c4f3c5a5). |
| The rule for stalled disks | A stall that a link's first report meets is trusted at once. That is left. |
| Giving up roles for a spent quota | Nothing. It has still run only in the simulator. |

**No doubled write, and no false "not applied".** Nine surges of 20 s went through 1, 16 and 64 gateways on four crowded cores. They met about 90 faults: restarts, freezes of one node and of all for up to 2.5 s, slow nodes and links, and reset links.
Each connection knew what every later reply had to be, and none differed. About 18,000 writes were in doubt, as outages longer than the timeout allow. The load had only `GET`, `SET` and `INCR`, and no gateway was killed.
