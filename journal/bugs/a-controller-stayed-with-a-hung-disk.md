# A controller with a hung disk stayed among crowded peers

**Found by** reading the rule that [a slow controller stays](../fleet.md#4-the-controller) while its peers are short of cores too.

**Cause.** The rule is only for a controller that is slow for its processor. But any node that admitted to a pause of 30 ms was blamed for that, even if its sync had hung for ten times as long, and in a crowded cluster all admit to one.
So it did not resign, and could not save the map that took its roles away. Writes waited for an election: 1.53 to 1.62 s in six simulated seeds, of a timeout of 1.8.

**Fix.** A sync that takes over four of the node's longest pauses is the disk's fault. Writes wait 0.60 to 0.76 s, as they did without the rule.

**Test.** `TestAControllerWhoseDiskHangsResignsAmongCrowdedPeers`.
