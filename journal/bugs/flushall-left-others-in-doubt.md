# `FLUSHALL` beside a cut link left other writes in doubt

**Found by** an independent tester of the clients (a model).

**How it showed.** With the link between the controller and partition 0's active cut, each of five flushes gave `UNKNOWN` to its gateway's other writers of that partition. v0.4.0 does the same.

**Cause.** [The check of the map](flushall-lost-its-check.md) holds the track, and dialled the controller for longer than the gateway's timeout.

**Fix.** The check also tries tunnels through other nodes, as a courier does. So does a sweep that is forwarded to another partition's active.

[An earlier patch](../patches/pass-a-held-track.patch) handed the check back after 800 ms. That saved the other writes, but left the flush in doubt.

**Test.** `TestFlushAllOutlastsACutBetweenTheControllerAndItsChecker`. In the tester's case the flush and all 2,708 other writes succeeded, in one run.

**Cost.** The first check after such a cut holds the track for 150 ms, or 650 if it had a connection to the controller.
