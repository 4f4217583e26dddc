# A restart of 0.6 s outlasted a gateway's timeout

**Found by** a reading of the journal (by a model): the simulator's calm had had its restarts cut from 600 to 400 ms until they passed.

**How it showed.** With every fault of the calm a restart of 600 ms, 5 seeds of 700 had a call fail. All had one copy of each partition.

**Causes.**

- An active needs the time from three nodes. One that shared no partitions waited 150 ms, and then asked one random node at each heartbeat, which could be itself or one that it had asked. Its epochs opened up to 410 ms late.
- A stopping node closed its gateways' links, and then waited a second for a client that was not reading. The partitions that no other node could take were out for that second too.

**Fix.** With fewer than three copies a node asks at once, and always asks two that it has not asked yet. A stopping node closes gateways' links last. The calm's restarts last up to 600 ms again, and 600 seeds passed with every fault that long.

**What remains.** A restarted voter waits 0.8 s, which a right answer needs. So no timeout under clients' 2 s can hide a much longer restart of a node that the majority needs.

**Tests.** `TestLoneCopiesServeSoonAfterAPowerCut`, `TestAStoppingNodeServesGatewaysWhileItWaitsForAnotherClient`.

**Cost.** A stop can take 0.1 s longer.
