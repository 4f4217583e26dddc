# `FLUSHALL` beside a cut link leaves other writes in doubt

**Found by** an independent tester of the clients (a model). It is still open.

**How it shows.** With the link between the controller and partition 0's active cut, each of five flushes gave `UNKNOWN` to its gateway's other writers of that partition. v0.4.0 does the same.

**Cause,** by reading. [The check of the map](flushall-lost-its-check.md) holds the track, and dials the controller for longer than the gateway's timeout.

**Tried.** [A patch](../patches/pass-a-held-track.patch) for d8b2abdf hands the check back after 800 ms. In one run all 3,024 other writes succeeded, though the flush was still in doubt. It has not been through the test suite.

**Case.** `e2e/known/flushall_leaves_others_in_doubt.py`.
