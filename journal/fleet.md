# A thousand nodes, before any real fleet

No run on separate machines has been made yet. These two stand in for the part that does not need them: whether the control plane works at that size at all.

## In the simulator

The seeded simulator uses at most nine nodes, so nothing had run the paths that exist only past 101: nodes that do not vote, the map reaching them through a voter, and voters being replaced.
`go test ./internal/node -v -nodes 1000 -partitions 16384` runs the shipping code on 1,000 simulated nodes, eight to a machine, in three zones. It takes six minutes and 32 GB. The tests run it with 144.

| Step | Simulated time |
|---|---|
| Formed, with 101 voters and every partition serving | 0.5 s |
| The controller's machine goes silent; every partition serves again | 1.7 s |
| Twelve more machines of that zone go silent | 1.7 s |
| Back at three copies and 101 voters, with `--rebuild-after 10s` | 9 s |

These are bounds on the protocol's own waiting, and they include up to a second for which the status request waits on the silent nodes. The simulator charges nothing for computing, and there was no load.
So they say that it works, and not how fast.

## As processes on one machine

128 nodes with 16,384 partitions formed in 22 s, on a machine whose load average was over 80. Killing eight at once, the controller among them, broke no promise, but the longest waits were 3.6 s for a write and 9.8 s
for a stream, the controller changed twice, and two live nodes were taken for failed. With the load average by then at 170 that is no measurement. It does show where to look first on real machines:

- **A consumer of 16,384 partitions** lagged a second even at 3,000 operations a second. `CLUSTER SLOTS` is then over a megabyte, and it is polled during a failover.
- **Each change of map costs every node a pass over all partitions,** to find its own entries and its peers. That was half of the simulator's time.
- **Every node holds the whole map, and an empty copy for every partition:** 45 to 50 MB resident with 16,384 partitions, against 28 with 512.
- **An idle node** takes about 4% of a core with 24 on one machine ([write-path.md](write-path.md#what-an-idle-node-costs)), where 2% is the aim.
