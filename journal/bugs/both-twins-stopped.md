# A node and its replacement both stopped

**Found by** a review of [an earlier fix](replaced-node-came-back.md) (by a model), and then shown in the simulator.

**How it showed.** Two processes of one node advertised one name. One peer's look-up led to the original, and another's to its successor. Each process was told that the other answers there, and both stopped.

**Cause.** Nothing tied the two verdicts together, and a process that had decided to stop went on answering calls until it exited.

**Fix.** A process gives way only if it has answered no call since it asked, and from then on answers none. For both to stop, each would have to have asked after the other. One whose verdict is void asks again after a random pause. No message has changed.

**Test.** `TestOneOfTwinsStopsWhereverPeersThinkTheirNameLeads`.

**Cost.** Each void verdict leaves both running for up to 0.5 s more. While peers disagree, either process may be the one that stays. Both need the fix.
