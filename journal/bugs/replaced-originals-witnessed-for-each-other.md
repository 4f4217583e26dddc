# Replaced nodes that a supervisor kept starting ousted their successors

**Found by** an independent tester of the controller (a model).

**How it showed.** Three of five nodes were replaced and recovered. The originals were started each second, and exited as they should, until they were cut off for 8 s.
At the next rolling restart the successors exited. In three of five runs, partitions went back to their values from before the recovery, with a healthy status.

**Cause.** An original saves its successor's claim. At its next start it takes that for its own last address, and claims a higher number once a majority finds nothing there. The originals were that majority.

**Fix.** A node whose latest claim is from a later line than its map counts only witnesses of that line, and not itself.

Another independent tester (a model) showed that this also held back a node that had only missed the recovery, and moved twice before it got the new map.
So the identity file says which claim was the folder's own.

**Tests.** `TestReplacedNodesAreNoWitnessesAgainstTheirSuccessors`. `TestARecoveredClusterMovesToNewAddresses` shows that honest moves go on.

**Cost and limits.** In a cluster that has had a forced vote, a node that moves may make its claim only once it has loaded, since it does not know its line before.
An original that has lost its `raft` file is not held to this, or a cluster that had lost them all could not move. If the successors are out of reach of a majority of the new line, an original still takes its place back.
If most successors are gone for good, their originals wait too, and no message says why. Start empty nodes under those names.
