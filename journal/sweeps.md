# Scans that miss no key

Stop one of four nodes, start a cluster client's scan, and restart the node midway: 15,100 of 20,000 keys came back, with no error.
The client lists the actives once and scans each. A partition that moved was skipped by its old active, which no longer had it,
and its new one was either done already or not on the list. `KEYS` missed keys the same way, and `FLUSHALL` left them and said OK.

## Options

| Option | Why not |
|---|---|
| Put the map's version in the cursor, and fail if it has changed | It sees only moves during one node's walk. A move between two nodes' walks, or before the first, leaves every cursor valid. |
| Fail for a while after any move | A node cannot tell a client with an old map from one with a new, so every scan would fail for as long as scans may take. |
| List the keys of the node's replica | After a rebalance there is no replica. A replica also lags the saved point, so it can lack a key that was acknowledged before the scan began. |
| **Cover lately given-up partitions, through their active** | Keys may repeat for 30 minutes, which `SCAN` allows. |

The argument for the last is short. Whatever map the client has, it names some node for each partition, the client asks that node, and that node covers it.
We know of no way to avoid the repeats: a scan's requests to two nodes share nothing by which they could agree.

## What the first design missed

It missed more than this, and a node [now covers whatever it is unsure of](bugs/sweeps-passed-over-partitions.md). The map keeps no former actives any more.

- **A restart forgets what the node gave up.** The plan's first choice covers the usual case, but not a stand-in that restarts. So the map keeps each partition's last eight
  actives. It keeps no times, which would need a trusted clock: a node counts everything before its start as having ended at its start.
- **The client's map can be newer than the node's.** A client refreshes right after a failure, when the new active may not have heard yet. On the old code `KEYS` on both survivors
  gave nothing (`TestASweepWaitsForAReplicaThatIsAboutToBeActive`). A sweep now waits for any replica that has lost sight of its active.
- **A scan can outlast the 30 minutes.** The cursor had seven bits to spare below JavaScript's 2⁵³. They hold the quarter of an hour in which the walk began.

`DBSIZE` is left alone, since clients add it up and a repeat would be a wrong answer.

## Pipelines that multiplied writes

go-redis sends a node's whole share of a pipeline again if its first command gets `TRYAGAIN` or `CLUSTERDOWN`. A `GET` on a partition that was down, followed by an `INCR`
on a live one, counted 4. Refusals were kept by partition, which is right for `MOVED`; those two errors now stop the writes of every partition.

Only the first command matters to go-redis, and a node could often tell that a command is not first. We kept the wider rule, because it needs no knowledge of one client's version.
Its price is that a client which shares one connection among callers has some writes refused on healthy partitions while another is down. A gateway's tagged requests are exempt.

A node forgets a refusal when its input runs dry, and a long pipeline can run dry between two of the client's buffers. A timer on every refusal would catch the client's own retry too,
8 ms later. Buffers end at multiples of 4 KiB, so only input that stops exactly there makes the node wait for more.
