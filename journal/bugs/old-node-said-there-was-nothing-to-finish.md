# An old node said that there was nothing to finish

**Found by** `TestAClusterOfTheLastReleaseIsUpgradedUnderLoad`, before level 5 was released.

**How it showed.** The new `baton upgrade` told a cluster of v0.4.1 that it had nothing to finish.

**Cause.** It printed the plan of the node that answered, for which level 4 is the latest.

**Fix.** The tool makes the plan itself, from the nodes' and gateways' levels.

**Cost.** None.
