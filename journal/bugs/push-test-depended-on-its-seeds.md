# The test of pushed maps passed only by its choice of seeds

**Found by** a run of the tests, after an unrelated change had shifted the simulator's dice.

**How it showed.** `TestFollowersAreToldEachMapAtOnce` failed on one of its three seeds: a push came 6.1 ms after the map, and it allowed 5.

**Cause.** The test, and not the node. The simulator preempts threads at random, for up to 1 ms each time, so no bound holds. Over 150 seeds it failed 9 times, and 9 times at 70cda98 too. With no preemption it failed in none.

**Fix.** The test runs with no preemption, and allows 3 ms in place of 5. It passes on all 150 seeds, and fails on all of them if followers are not woken.

**Cost.** None.
