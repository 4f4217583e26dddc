# An overloaded cluster passed the controller's post from node to node

**Found by** [a run on a thousand nodes](../large-cluster-outage.md), whose controller changed every few seconds.

**How it showed here.** No fleet was at hand, so we simulated our guess: whichever of 24 nodes is the controller stops for 90 ms in every 130. The controller changed 23 times in 30 s.

**Cause,** in that model. A controller that is found slow resigns. If the post's own work is what slows it, so does the next.

**Fix.** Above 16 nodes, a controller that became short of processor time within 10 s of taking the post, and has been so since, keeps it. It still loses its other roles. One that was slow already, or had kept up for 10 s, resigns as before.

**Test.** `TestAPostThatSlowsWhoeverHoldsItIsNotPassedRound`.

**Cost.** A machine that begins to limp for another reason in those 10 s stays the controller.

**Still open.** This has not run on a fleet, so we do not know that it was the fleet's cause. Nor does it prevent [the failover of live nodes](stalls-that-were-never-traced.md) that are starved for longer than the timeout.
`TestKnownIssueStarvedNodesKeepChangingTheirController` shows both on 24 simulated nodes, each of which now and then waits up to a second for a core. On four seeds, a minute had 3 to 5 controllers, and 19 to 23 live nodes were down at some time.
