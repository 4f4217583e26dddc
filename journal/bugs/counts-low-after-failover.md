# `PUBLISH` and `PUBSUB NUMSUB` counted too few just after a failover

**Found by** a reading of the journal (by a model).

**How it showed.** With one steady subscriber, `PUBLISH` gave 0 for a message or two at a failover, although they were heard. `NUMSUB` gave 0 as often.

**Cause.** A new active counts the listeners that have come to it, and a publisher's gateway can be quicker than a subscriber's. A gateway also asked for all of a node's channels by the queue of the first, though they may move apart.

**Fix.** A new active holds those commands for 50 ms, also in the moment between its copy's taking the role and the sessions' learning of it. Each channel is asked for by its own home's queue.

**Test.** `TestSubscribersAreCountedThroughAFailover`.

**Cost.** A role change delays a link's messages, and its later requests to that partition, by up to 50 ms. **What remains:** a listener that takes longer is not counted meanwhile, since a new active cannot know whom to expect. `PUBSUB` on a node and `PUBLISH` in a transaction are not held.
