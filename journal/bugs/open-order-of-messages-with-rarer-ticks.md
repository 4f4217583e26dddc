# One run with rarer ticks broke the order of messages

**Found by** the simulator, in a study of the nodes' path that made ticks five times rarer. Of 1,400 seeds in eight families, one broke `P9 order`. Its seed, its trace and the exact change were not kept. It is open, since it has not been seen again.

**The search.** Only the families `messages` and `databases` publish.

| Build | Seeds | Failures |
|---|--:|---|
| e4f9a9eb, with `FlowRound` at 500 ms | 600, and an uncounted run of 16 minutes | The first below |
| e4f9a9eb, with every spacing of whole rounds five times as long | 1,000 | None |
| 9e11727b, with `FlowRound` at 500 ms | 650 | The second |
| After v0.5.0, with `FlowRound` at 500 ms, publishers 2.5 times as busy, a fault every 150 or 300 ms, more moves and kills, and no calm | 2,700 | None |

**By reading.** A tick does one thing for messages: it lists the parcels that have been posted. A later list only makes a new active post more of them again, which their stamps drop. So the rarer ticks probably only changed the schedule. Some runs at e4f9a9eb began at format level 3, which kept the order by rules of its own that have since been deleted. Nothing shows that the failure was there.

**The first failure** was the workload's: `messages` seed 381 said that no message got out of a partition. The workload did not know that partition's active, picked a removed node five times, and used up its 30 s in dialling that. It now starts at a live node, with the same deadline, and that seed passes.

**The second** was the checker's: in `messages` seed 20268, a write was refused after 1.615 s of a timeout of 1.8 s, where the rule demands nine tenths. A gateway may refuse after eleven twelfths by its own clock, and that run's clocks drifted by up to 2.5%. The checker allowed for drift in how late an answer may be, and now also in how early. `TestAGatewayWhoseClockRunsFastMayGiveUpAsMuchSooner` guards both sides.
