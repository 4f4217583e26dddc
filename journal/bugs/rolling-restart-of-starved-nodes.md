# A rolling upgrade gives errors on machines that are short of cores

**Found by** [a run on sixty machines](../figures-of-fleets-at-level-4.md). It is open: `TestKnownIssueARollingRestartOfStarvedNodesGivesErrors`.

**How it shows.** Three simulated nodes each wait up to 350 ms for a core after every 20 ms. A gateway's client gets no error from that alone, in ten minutes on each of three seeds. Once the nodes are restarted in turn, it gets `UNKNOWN` on 11 seeds of 12.

**Cause,** as far as it was traced. Of 14 errors, 12 came 2 to 6 s after a node's start, while it took its roles back. Each step of a role change waits for a core, on top of a write's own steps. The fleet's errors were mostly on a starved gateway, which this does not model; [that has a fix](slow-write-was-given-up.md) which no fleet has run.

**Tried.** A build that hands no partition back to a restarted node, which is the most that putting those handovers off could gain. Six restarts on each of 12 seeds gave 9 errors, against 13. That is no cure: the node must still leave its sets and join them again. It was not kept.
