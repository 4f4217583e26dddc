# Where the time goes, on sixty nodes

**Most of the time is waiting for the slowest few machines.** At its ceiling the fleet serves a quarter of what its network could carry, while a quarter of every node's cores and a third of every gateway's are idle.
[One machine](where-the-time-goes-on-six-cores.md) has its own account, and [the other trials](fleet.md#the-sixty-and-the-thousand-at-format-level-5) of these fleets are with their questions.

## The job

Sixty nodes of four cores stood in three zones, behind 60 gateways of three cores and one worker. Thirty machines of three cores ran two loads each, and two of eight cores each ran a consumer of everything.
A node held 7.2 to 7.6 GB. **The target is 20 GB, but a disk had 24 GB free,** and needs twice the data and the history. Most of it was 120M keys of 1 KiB, which were read back after the faults.

```sh
baton bench onsale --gateway GATEWAY:6379 --mix sections --keys 100000 --rate 25000,100000 --duration 30s --connections 1024 --pipeline 64 \
    --threads 1 --consumers 0 --probe=false --resend --timeout 30s --json --by-second --start-at TIME
```

Run A is a20a9edfd. Run B is 359de3588, after the speed work that A guided, on other machines whose hosts stole over twice as much. **So the table does not compare the builds.**
In turns on B's machines, with little data and no consumers, the first served 4.85M and 3.94M of 6M a second, and the second 4.38M and 4.48M. That is level.

## The table

Each figure is from one run. Times are in seconds unless marked.

- **Finished** is when half, 90% and all were done: nodes for the start, the upgrade and failovers, gateways for loads, and partitions for healing. A load of 30 s has finished when its last request is answered, to within a second.
- **A write** is the p50 and p99 at the median gateway, in ms from when it was due. It includes the load's own queue and resends.
- **The shares** are percentages of the nodes' cores, sampled each second from `/proc`. *Computing* is Baton's threads, with their system calls. *Sending* is all other busy time, of which the machines' packet relays are three quarters and the rest is mostly the kernel. *Disk* is idle time with a request at the disk. *Stolen* went to the host. *Waiting* is the idle rest.

| Phase | Run | Took, or served | Limit | Finished: 50%, 90%, last | A write | Computing, sending, disk, stolen, waiting | Waiting for | Why the last were last |
|---|---|--:|--:|--:|--:|--:|---|---|
| Start | A | 4.0 | 1.2 | 3.9, 3.9, 4.0 | | 2, 4, 0, 4, 90 | The joins, and then the first map | No tail: all wait for that map |
| | B | 2.8 | 1.2 | 2.2, 2.3, 2.8 | | 1, 6, 0, 5, 88 | Likewise | Slower machines: two of the last three were the most starved |
| Load 6.5 GB a node | A | 202 | 35 | 161, 165, 202 | mean 25 | 25, 38, 3, 6, 28 | Round trips: a loader has only 1,000 writes in flight | Slower machines: those gateways lost 0.6 to 1.4 of three cores |
| | B | 452 | 35 | 291, 301, 452 | mean 33 | 23, 30, 3, 13, 31 | Likewise | Likewise, 1.5 cores |
| Upgrade from e4f9a9eb at 1.5M, 1.5 GB a node | A | 434 | 23 | 135, 252, 434 | 58, 280 | 24, 40, 2, 6, 28 | The node before: each takes 3.2 at the median | Waiting for another: a slow node was shunned for 132 s, and the cluster was not settled meanwhile |
| Calm, 1.5M | A | all; a lone write 26 ms | 20 ms | 30.2, 30.3, 30.3 | 54, 159 | 24, 40, 2, 6, 29 | Requests; each batch for its slowest reply | No tail |
| | B | all; 29 ms | 21 ms | 30.8, 31.2, 31.7 | 87, 858 | 22, 36, 1, 11, 29 | Likewise | Not told apart |
| Surge to 6M, 20 s, no consumers | A | 5.5M | 19M | 25, 26, 29 | 563, 4,813 | 29, 36, 1, 11, 23 | Replies from the slowest nodes, and so room at the gateways | Refusals: see below |
| Flat out, 20 s, no consumers | A | 5.4M | 19M | 23, 26, 26 | 236, 3,820 | 30, 39, 1, 6, 24 | Likewise | Likewise |
| Surge, with a kill | A | 5.3M | 19M | 35, 38, 40 | 294, 7,426 | 30, 39, 1, 5, 25 | Likewise | Likewise |
| | B | 3.9M | 19M | 41, 46, 50 | 3,885, 13,861 | 30, 31, 1, 13, 25 | Likewise | Likewise |
| Surge, with a zone cut off for 10 s | A | 5.4M | 19M | 37, 38, 42 | 1,048, 8,323 | 29, 32, 1, 6, 32 | Likewise, and the zone for work | Likewise |
| | B | 2.8M | 19M | 50, 56, 58 | 6,017, 20,726 | 26, 24, 2, 16, 32 | Likewise | Faults: starved nodes lost their roles during the cut |
| Failover of the killed node | A | 0.21 | 0.04 | 0.20, 0.21, 0.21 | As in its surge | Too short to sample | The map, which was decided after about 0.05 | No tail |
| | B | 0.26 | 0.04 | 0.20, 0.22, 0.26 | | | Likewise | No tail |
| Failover of the zone | A | 1.0 | 0.1 | 0.9, 1.0, 1.0 | | | The cut itself, which took up to 0.9 to reach all machines | No tail |
| | B | 3.0 | 0.1 | 0.9, 1.2, 3.0 | | | Likewise | A fault: a slow node's failover followed |
| Rebuilding the killed node's copies, after the wait of 10 | A | 17 | 2.3 | 10, 14, 17 | As in its surge | 28, 39, 1, 4, 28 in its zone | Their sources: only about 20 MB a second of copies arrived at each | More work: a few nodes held the other copies, and sent them all |
| | B | 33 | 2.3 | 9, 19, 33 | | 26, 33, 1, 9, 30 | Likewise | Faults: a slow node lost its copies meanwhile |
| The zone catches up | A | 17 | 1.9 | 2.4, 4.1, 17 | | 33, 28, 2, 9, 28 in that zone | The network: 115 MB a second arrived at each | A slower machine, which lost 1.9 cores and then its roles, twice |
| | B | 20 | 1.9 | 3, 4, 20 | | 29, 27, 2, 11, 31 | Not told apart: 45 MB a second arrived | Faults: slow nodes lost their copies meanwhile |
| The killed node restarts and loads | A | 9.9 | 2 | One machine | | 47, 37, 3, 2, 11 | Little: it is busy, and already takes fills | |
| | B | 12.4 | 2 | | | | | |

The gateways' shares in A were 13, 41, 0, 8 and 38 when calm, and 21, 39, 0, 6 and 34 in the surge with a kill.

## How the limits were counted

With all sixty sending to a neighbour at once, the median node received 200 MB a second (51 to 366). The median disk wrote 2.7 GB a second and read 4. A bare round trip took 5 to 6 ms under load, and a bare relay that syncs three copies 16 to 21. B's network measured 236, and A's figures stand for both.

| Phase | Limit |
|---|---|
| Start | `init` was called after 1 s. Add the journal's 256 MiB at the disk's speed, and a few synced writes. |
| Load | The 6.9 GB that a node received, at 200 MB a second |
| Upgrade | Sixty nodes in turn each read 1.5 GB. |
| Calm | The bare relay, over the same seconds |
| Surge | A node sent 56 MB a second for its share of 5.3M, so 200 carry 19M. The disks allow over 100M. With all unstolen cores busy at today's cost, it would be 7.3M. |
| Failover | A round trip and two synced writes, which are the map and the new epoch. A silent zone adds a timeout of 50 ms. |
| Rebuilding | Each of the zone's other nodes takes 450 MB. |
| Catching up | Each node missed 10 s of 38 MB. |
| Restart | Reading 7.7 GB |

Only a lone write is within twice its limit.

## What stands in the way

1. **The slowest nodes set the pace.** A batch of 64 reaches most of the sixty, and waits for the last. In A's first surge a write spent 27 ms in the median node and 83 in the slowest, whose host stole 1.7 cores. With 256 connections to a gateway, a batch took 280 ms, and so only 3.4M were served. Four times the connections gave 5.5M.
   Across runs, the surge followed the stolen share more than the build: 5.3M to 5.5M at 5 to 11%, and 3.9M to 4.9M at 12 to 21%. A node that is three times slower keeps its roles for long, and gets them back within seconds. Moving a part of its work away has not been tried.
2. **Admission is the ceiling, and it is uneven.** Each gateway held about 9,000 commands for 100 ms each, 35 of them in the node, and refused the rest while its worker used 0.6 of a core. Flat out served no more than the surge.
   In each of A's surges, a few gateways on healthy machines served 40,000 to 60,000 a second, with several times the refusals of those that served 100,000. They differed from run to run, and they are most of the missing 0.6M. [Refusing less](fleet.md#the-rule-on-floods) made it worse.
3. **Packets cost more than commands.** At 84,000 operations a second a node's machine handled 43,000 packets, and spent 1.6 cores on them beside Baton's 1.2. At 25,000 it handled more, 57,000. System calls were 25% of Baton's time in the surge and 41% when calm, and running commands 13% and 8%.
   [Spacing the links](sparse-links.md) cut the calm figure to 41,000 in B. That is still 1.7 for each operation, most of them on the gateways' 3,600 links.
4. **Threads wait for a core beside idle ones.** A node's threads stood in run queues for 3 s each second, while a core was idle. The relays run at a higher priority. [One machine](where-the-time-goes-on-six-cores.md) shows the same without them.
5. **One machine cannot follow everything.** A consumer took 195 MB a second when calm, with a lag p99 of 0.1 to 0.3 s. In a surge it took 320, and fell up to a minute behind. An archive took only 100, with seven of its eight cores idle, so it fell behind even when calm. That is not traced.

The disks are no limit: they were busy a fifth of the time, and a sync took about 1 ms.
