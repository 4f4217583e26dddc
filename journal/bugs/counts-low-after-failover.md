# `PUBLISH` and `PUBSUB NUMSUB` counted too few just after a failover

**Found by** a reading of the journal (by a model).

**How it showed.** With one steady subscriber, `PUBLISH` gave 0 for a message or two at a failover, although they were heard. `NUMSUB` gave 0 as often.

**Cause.** A new active counts the listeners that have come to it, and a publisher's gateway can be quicker than a subscriber's. A gateway also asked for all of a node's channels by the queue of the first, though they may move apart.

**Fix.** A new active holds those commands for 50 ms, also in the moment between its copy's taking the role and the sessions' learning of it. Each channel is asked for by its own home's queue.

**Test.** `TestSubscribersAreCountedThroughAFailover`.

**Cost.** A role change delays a link's messages, and its later requests to that partition, by up to 50 ms. **What remains:** a listener that takes longer is not counted meanwhile, since a new active cannot know whom to expect. `PUBSUB` on a node and `PUBLISH` in a transaction are not held.

**What was tried.** In a trial build, a gateway told every node of every channel, so that a new active knew the counts already. A subscriber whose gateway was frozen was then counted.
But on five nodes, 100,000 subscriptions took 2.4 times the memory and processor time, and each node's limit on topics became the whole cluster's. Cluster clients that add up `PUBSUB NUMSUB` also got five for one.
That sum could be mended, but the cost grows with the nodes, and a restart of all of them would still lose the counts. It was not kept. The case is `e2e/known/slow_subscriber_uncounted.py`.
