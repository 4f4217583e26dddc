# After `CLUSTERDOWN`, ioredis ran one key's writes in random order

**Found by** an independent tester of clients (a model).

**How it showed.** Twenty `SET`s of one key were sent at once while its partition was briefly down. All got `OK`, and the key ended as the fifth.

**Cause.** A node gives a pipeline's commands the same refusal, so that they are sent again together. But after `TRYAGAIN` or `CLUSTERDOWN`, ioredis sends each to a random node, and they come back by different paths.

**Fix.** ioredis gets `ASK` to the same node, which it follows in order. It does so at once and only 16 times, so the node waits 100 ms before it refuses. Its writes on other partitions go on, since it never resends those. A lone command on a node without a map still gets `CLUSTERDOWN`, which makes the client look for a new map.

**Test.** `TestIORedisIsToldToResendInOrder`.

**Cost.** While a partition is down, a try of it holds up that connection for 100 ms, [once for each burst](ioredis-paused-for-each-partition.md). The final error names `ASK`, and not the cause.
