# Tests of consumers, expiry and moving in assumed a steady machine

**Found by** repeating them while one process or all were paused for 50 to 500 ms, and with builds whose syncs took no time, or 3 to 18 ms with stalls of 600 ms. Pausing all together failed no test of a real cluster. Pausing one, and slow syncs, failed several.

| What a test assumed | Fix |
|---|---|
| No failover comes unasked. At one, a direct client rightly gets `UNAVAILABLE` or `UNKNOWN`. go-redis also takes a closed connection for healthy if an `SMIGRATED` is unread on it. | A gateway. A longer failure timeout was [taken back](tests-that-were-eased.md). |
| Three writes fit into the expiry of 200,000 keys. That took only 3 to 5 writes' time, and 0 to 4 with slow syncs. | Longer keys, since the bytes of expiries are limited for each sync. 17 to 27 writes fit, and the test wants 8. With no limit on bytes or turns, none fits. |
| A history within its budget means that no trim is coming. The journal may hold enough for another. | A restart with a large budget. |
| An import keeps up with a load that no disk slows. With slow syncs it fell ever further behind. | None. Resting the load was tried and taken back, since it hid [a bug of the import](import-fell-behind-on-slow-disks.md). |
| A load has begun when a timer that was set before it fires. | The outage is timed from when the load meets it, and the load ends after it. |
| A port that the kernel chose stays free once it is closed. | Ports from below the kernel's range. |
| A load is over once its last key shows. An import that is stopped before its sweep has ended rightly fails. | Wait until it follows again. |
| A run of 100 ms sends something. | A run that sent nothing does not count. |
