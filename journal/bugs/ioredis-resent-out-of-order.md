# After `CLUSTERDOWN`, ioredis ran one key's writes in random order

**Found by** an independent tester of clients (a model).

**How it showed.** Twenty `SET`s of one key were sent at once while its partition was briefly down. All got `OK`, and the key ended as the fifth.

**Cause.** A node gives a pipeline's commands the same refusal, so that they are sent again together. But after `TRYAGAIN` or `CLUSTERDOWN`, ioredis sends each to a random node, and they come back by different paths.

**Fix.** Versions 5.8 to 5.11 get `MOVED` to the same node, which they follow in order. They do so at once and only 16 times, so the node waits 100 ms before it refuses. Their writes on other partitions go on, since they never resend those. A node without a map still says `CLUSTERDOWN`, which sends the client elsewhere.

**What stays.** Version 6 and the nameless ones before 5.8 still reorder, as `e2e/known/ioredis_reorders_in_an_outage.py` shows. `ASK` was built first, and [could end the application](ask-crashed-ioredis.md). An error that ioredis does not know [was tried too](clients-resent-whole-pipelines.md): it then resends nothing, and so fails in the shortest outage.

**Test.** This fix and its test gave way to [forwarding](../forwarding.md) in a6090809. The nearest now is `TestAnOutageGivesNoErrorThatClientsResend`.

**Cost.** While a partition is down, a try of it holds up that connection for 100 ms, [once for each burst](ioredis-paused-for-each-partition.md). The final error names `MOVED`, and not the cause.
