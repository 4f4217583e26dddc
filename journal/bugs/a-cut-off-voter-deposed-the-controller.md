# A voter that was cut off from the controller deposed it at each hiccup

**Found by** CI, once, in `TestGreyFailuresSettleAndStaySettled/pair-with-controller`.

**How it showed.** The link between the controller and one node was cut, and that node was failed over in 0.2 s. Six seconds later it was the controller, and failed the first one over: 142 role changes, with no new fault in any log.

**Cause.** A voter gives up its leader early if another stands while a heartbeat is 12 ms overdue, since the candidate may have noticed a failure first. But one that is cut off from the leader stands all the time, and its log is as long as the others'. In the simulator, a pause of the controller for 20 ms was then enough, and at 30 ms the two changed places again and again.

**Fix.** A candidacy counts as a sign of failure only if the leader has not been heard since that voter began to stand. With a cut link, a cut from the controller or an isolated node, the shortest pause of any node that changes the map is now 50 ms, as with no fault (five simulated nodes, twelve pauses of each length).

This may also be why, on the fleet, a controller that was not cut off was replaced in 2 of 16 cuts. We have not shown that.

**Test.** `TestAVoterThatCannotHearTheControllerDoesNotDeposeItAtAHiccup`.

**Cost.** If the controller does fail during such a cut, the other voters must notice that themselves.
