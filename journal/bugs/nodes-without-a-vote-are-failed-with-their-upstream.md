# Nodes without a vote are failed over with their upstream

This bug is open.

**Found by** an independent tester of large clusters (a model), at 4f054195.

**How it shows.** Among 135 nodes, the link between the controller's zone and another is cut. A few nodes that reach the controller are failed over too, none of them a voter. `e2e/known/scale/nodes_without_a_vote_are_failed_with_their_upstream.py` shows it.

**Cause,** by reading. Such a node is probed only through its upstream, unless that is accused already. Behind the cut the probe is lost. And a direct probe gets no time for its dial.

**Tried.** [A patch](../patches/direct-probes.patch) probes the upstream too. Unless that answers, the accused is probed directly, and gets 300 ms more. A voter whose own reports are relayed passes on no probe. The tester's own patch dialled every accused node, and held on seven cores but not on three.

| On four cores of a busy machine, one run each | Failed over wrongly | Longest outage | Writes in doubt |
|---|---|---|---|
| Without the patch | 3, 2 | 2.4, 3.6 s | 3, 1 |
| With it | 1, 0 | 4.6, 1.9 s | 60, 0 |

We did not trace the first run with it. It also delays the failover of a node that falls silent together with its upstream, by 0.3 to 0.6 s, which may be why that run was worse.

The tests of `internal/control` pass with it, and its new test fails without it. It changes one existing test, so that the upstream answers. Of the simulated tests only a few have run on it, `TestAFleetWithMoreNodesThanVotesFormsAndHeals` among them, and no drill has.
