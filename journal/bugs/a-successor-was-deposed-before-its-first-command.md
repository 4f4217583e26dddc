# A successor was deposed before its first command

**Found by** [a run on a thousand nodes](../fleet.md#the-thousand), and repeated on one machine by an independent tester of large clusters (a model).

**How it showed.** The controller of 104 loaded nodes on two cores was killed. Successors declared it down, and no role changed for 50 s.

**Causes,** by [traces and profiles](../lag.md):

- Every wait stopped growing with the timeout, at 600 ms, while a round trip to all the voters took seconds. So candidates split their votes, and voters gave up a controller whose pulse answered.
- Live nodes were called slow, by a yardstick that counted no stall as over 60 ms, or were failed over with no time for a trial. That made the first command nine times as large.
- Voters sent the controller more than it could read, and it decoded its waiting command again for each poll for a permit.
- The watchdog took a control loop that waited for a core for a hung one, and muted its pulse.

**Fix.** Those waits follow [the lag](../../internal/control/README.md#noticing-a-failure), and the yardstick counts stalls of up to 1.2 s. Voters send only as often as they hear from the controller. A command is decoded once. The end of a term is logged.

In the tester's case the first winner now stays, and no live node is failed over. **It still takes 13 to 20 s,** and [cannot take 5](../lag.md#why-not-five-seconds) with so little processor time.

**Tests.** `TestManyStarvedNodesKeepTheirControllerAndReplaceItOnce` passes under eight seeds, and failed under five of them before. `TestAWaitingCommandIsDecodedOnce` and `TestALongTaskAmongStarvedNodesIsNoHang`.

**Cost.** None to the waits with 16 voters or fewer, or while round trips are under 30 ms. Otherwise a node that falls silent with its port open is failed over up to half a lag later, and a controller that hangs with a pulse up to three lags later. Each dead candidate costs an election a third of a lag.
