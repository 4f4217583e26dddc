# The small clusters of format level 5

[The manual](../docs/fleet.md) has the present figures.

**No run lost a write or gave a wrong answer.** Seven nodes served about 100,000 operations a second each.

The figures come from virtual machines whose packets pass through tunnels on their own cores. Their hosts often took a tenth of the cores, and at times half of one machine's. So times are long, and each is from one run unless more are listed.
[Benchmarking](../docs/benchmarking.md#on-several-machines) describes the programs, and [the journal](fleet.md#small-clusters-and-the-sixty-at-format-level-5) has the other runs.

## A surge

Seven nodes of four cores had 60 links each, from 30 gateways, as they would in a cluster of sixty. The load was the on-sale's `sections` mix, which sends a refused command again at once. Each run took 15 s, at ff73360b.

| Offered a second | Meanwhile | Served | Refusals | `UNKNOWN` | Write p50, p99 at the median gateway, ms |
|--:|---|--:|--:|--:|--:|
| 175,000 | | all | 0 | 0 | 49, 172 |
| 700,000 | | 696,000 | 0.5M | 0 | 187, 964 |
| 700,000 | A node is killed | all | 4M | 0 | 231, 1,359 |
| 700,000 | A node is stopped for 150 ms in every 200 | **668,000** | 11M | 0 | 307, 3,775 |
| 700,000 | Two consumers follow everything, with a lag p99 of 0.2 s | all | 12M | 0 | 221, 3,880 |
| 2,800,000 | A node is short of cores | 876,000 | 59M | 0 | 8,163, 12,792 |

The target of nothing in doubt is met here, but 700,000 is near this network's limit: a node used 1.3 of its cores. Stock clients on a gateway of their own got no error.
On other machines v0.4.1 served 533,000 of 700,000 and 593,000 of 2,800,000, and left 1,743 and 22,037 writes in doubt.

**A rolling upgrade from v0.4.1** at 175,000 a second gave no error, and neither did its finish. That was to 5d239568, and the gateways were replaced between the two loads.

## Faults

Both releases ran side by side on four machines, at 30,000 a second each, and met the same faults. Neither gave an error. The slowest request of a calm second took about 80 ms.

| The slowest request, ms: median, worst | Trials | v0.4.1 | 5d239568 |
|---|--:|--:|--:|
| A node is killed | 9 | 303, 739 | 230, 535 |
| frozen | 8 | 237, 611 | 280, 719 |
| cut off | 4 | 308, 455 | 273, 331 |

The target of 1.5 times the calm figure is **missed**.

## Much data

Five nodes of eight cores held 8.6 GB each, under 30,000 operations a second. All 45M keys were read back. The limit is the time that the bytes need on the disk or the network.

| Seconds until | v0.4.1 | 08f576eb | 94bb4ce0, on other machines | Limit |
|---|--:|--:|--:|--:|
| A restarted node has its roles back | 4.1, 3.9 | 3.7, 3.8 | 6.7 | 2 to 3 |
| A lost node's copies are rebuilt, after the wait of 10 s | 29 | 26 | 26 | 4 to 14 |
| An empty node has its share | 53 | 43 | 55 | 13 to 27 |

So healing takes **twice its limit or more.** With 20 GB a node, expect 2.3 times as long.

## A hundred nodes

Eight nodes shared each of 13 machines of two cores, and direct clients ran flat out for 100 s. In three runs the 101 voters kept their controller until it was killed. It was failed over within 2.2 to 6.5 s.

The target of no live node failed over is **missed**: two were, in those runs. The clients got thousands of `UNKNOWN`s, and the slowest request took 30 s. Give each node cores of its own.
