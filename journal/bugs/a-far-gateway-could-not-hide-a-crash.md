# A gateway that was far from its nodes could not hide a crash

**Found by** an independent tester (a model), who delayed packets between two network namespaces.

| How it showed | Cause | Fix |
|---|---|---|
| At 80 ms from healthy nodes, a popping client heard nothing for ten minutes, and lost its element. | To find a node and ask it took seven round trips, and each try had 500 ms in all. | Finding and asking are timed apart, and the time doubles whenever it runs out, up to 4 s. |
| With the zone of the lowest addresses down, the same happened beside serving partitions. | Only the first eight addresses were tried. | Each try draws 16 of all. |
| At 80 ms, redis-py ran an `INCR` twice. | A connection that did not pop was closed if its write had no outcome in half the timeout, so its client sent that again. | It waits apart for the whole timeout. The write then gets `UNKNOWN`, which no stock client resends, and the connection ends. |

At 80 ms the pop now gets its element after 1.3 s, and at 200 ms after 2.6 s.

**Tests.** `TestAWriteThatACrashLeavesInDoubtIsAnswered` failed before. `TestAnInquiryReachesANodeThatIsFarOrListedLast` tests the new code, which the old had no counterpart of. The tester's three scripts failed before, and hold.
