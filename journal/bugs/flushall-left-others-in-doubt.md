# `FLUSHALL` beside a cut link leaves other writes in doubt

**Found by** an independent tester of the clients (a model). It is still open.

**How it shows.** With the link between the controller and partition 0's active cut, each of five flushes gave `UNKNOWN` to its gateway's other writers of that partition. v0.4.0 does the same.

**Cause,** by reading. [The check of the map](flushall-lost-its-check.md) holds the track, and dials the controller for longer than the gateway's timeout.

**Tried.** A fix was begun, and not finished or tested.
