# A restore refused nodes that had room, and overfilled others

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The backup of five nodes of 256 MiB and one of 64 was refused on the same machines, which 70cda98 had allowed. A backup with two large databases put both on one node, at 137% of its limit. The command exited 0, and half of the writes got `OOM`.

**Cause.** The tool's check gave every node an equal share. The controller shared by limit, and counted partitions without knowing their sizes.

**Fix.** The tool sends the sizes with the request that creates the cluster, and the map holds them until the first plan. `placement.Pack` fits that plan to them, the largest first. It lets copies share a zone only if a node would otherwise be too full. The tool's check runs the same code.

Another independent tester (a model) found two faults in the first version. It took a zone's only node to 102% to keep the zones apart. And it used `Fit`, which counts every copy that fits before it places a misfit, so small partitions took a large one's room.

**Tests.** `TestARestoreGivesASmallNodeASmallShare`, `TestARestoreKeepsLargeDatabasesApart`, `TestPackKeepsNodesWithinTheirLimits` and `TestPackPlacesLargePartitionsBeforeSmallOnesTakeTheirRoom`.

**Cost.** An optional field in the map. A backup made by 70cda98 has only its files' sizes, which are too low for small keys.
