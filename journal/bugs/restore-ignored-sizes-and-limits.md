# A restore refused nodes that had room, and overfilled others

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The backup of five nodes of 256 MiB and one of 64 was refused on the same machines, which 70cda98 had allowed. A backup with two large databases put both on one node, at 137% of its limit. The command exited 0, and half of the writes got `OOM`.

**Cause.** The tool's check gave every node an equal share. The controller shared by limit, and counted partitions without knowing their sizes.

**Fix.** The tool sends the sizes with the request that creates the cluster, and the map holds them until the first plan. `placement.Pack` fits that plan to them, the largest first. It lets copies share a zone only if a node would otherwise be too full. The tool's check runs the same code.

Another independent tester (a model) found two faults in the first version. It took a zone's only node to 102% to keep the zones apart. And it used `Fit`, which counts every copy that fits before it places a misfit, so small partitions took a large one's room.

A third (a model) found a dead end. Rows kept the nodes that they wanted until those were full, which left the later rows too few nodes. Four nodes in three zones ended at up to 117%, and five with four databases were refused their own backup.
If a pass fails, `Pack` now tries one that looks ahead, and then one that gives large partitions the roomiest nodes. The same tester restored small keys from a backup by 70cda98 to 222%, so such a backup now counts 24 bytes more for each key.

**Tests.** `TestPackLeavesNoRowWithTooFewNodes`, `TestPackFindsRoomForWhatItsNodesHaveHeld`, `TestABackupWithNoSizesInMemoryIsSizedByItsKeys`, `TestARestoreGivesASmallNodeASmallShare`, `TestARestoreKeepsLargeDatabasesApart`, `TestPackKeepsNodesWithinTheirLimits` and `TestPackPlacesLargePartitionsBeforeSmallOnesTakeTheirRoom`.

**Cost.** An optional field in the map. The estimate for a backup by 70cda98 is still too low for collections of small elements.
Packing is a heuristic. Of 100,000 random clusters that were up to 100% full, one would be refused its own backup, at 113%.
