# Nodes without a vote were failed over with their upstream

**Found by** an independent tester of large clusters (a model), at 4f054195.

**How it showed.** Among 135 nodes, the link between the controller's zone and another was cut. A few nodes that reached the controller were failed over too, none of them a voter.

**Causes.**

- Such a node was probed only through its upstream, unless that was accused already. Behind the cut the probe was lost. And a direct probe got no time for its dial.
- It chose its next upstream at random, by a map that did not show the cut. A third of the voters were behind it, and under delays each try takes up to 2.9 s. A trace showed one node try four of those in a row. It had no map for 6 s, and its partitions took no write for 8.
- A node whose links are cut is probed again every 300 ms, and had only that long to answer, though the timeout was longer. A trace showed an answer through a busy upstream come 5 ms after the verdict.
- Each new map sent it back to the voter that it liked best, though that was behind the cut. A probe that came just as it gave that up again was forgotten.

**Fix.** The upstream is probed too. Unless it answers, the accused is probed directly, and gets 300 ms more. A voter whose own reports are relayed passes on no probe. A node takes its next upstream from another zone. One that has answered before gets a whole timeout more. It stays away from a silent upstream for a minute, and answers a probe whatever its upstream does.

| On four cores of a busy machine | Runs | Runs with a wrong failover | Longest outage, s |
|---|--:|--:|---|
| Neither | 2 | 2 | 2.4, 3.6 |
| Only the probes | 14 | 3 | 1.6 to 4.7, and twice 8 |
| And upstreams in other zones | 13 | 2 | 1.6 to 2.7 |
| And a timeout more | 6 | 1 | 1.6 to 2.9 |
| And the rest | 10 | 0 | 1.9 to 3.1 |

**Tests.** `TestANodeIsNotFailedOverWithItsUpstream`, `TestNodesWithoutAVoteStayAwayFromUpstreamsBehindACut`, `TestAProbeOutlastsAChangeOfUpstream`, `TestANodeThatIsOnlyCutOffMayBeAsLateAsTheTimeout` and `TestNodesWithoutAVoteLeaveALostZoneAtTheirFirstTry`. In that, the last of 120 nodes has a new map 0.3 s after a zone is lost, against 1.5 to 2.6 s.

**Cost.** A node that falls silent together with its upstream is failed over 0.3 to 0.6 s later, and one that does so with a link already cut a timeout later.
