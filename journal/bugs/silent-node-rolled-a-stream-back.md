# A silent node's history was told as trimmed to a stream with no name

**Found by** a reading of the manual against the promises (by a model), and then shown in the simulator.

**How it showed.** The only node with a partition's older history was down for over a minute. A stream that needed that history was rolled back as `trimmed`, though a failover is promised to roll nobody back.

**Cause.** Only a named consumer's position made streams wait for a silent node without limit.

**Fix.** At format level 4, every stream without `Resync` waits until that node answers or is removed, unless some copy knows that the history was trimmed. Level 3 keeps the minute, since a copy there forgets its trims at a restart.

**Tests.** `TestOnlyAStreamWithResyncGivesUpTheHistoryOfASilentNode`, `TestAPatientStreamWaitsUntilTheSilentNodeIsRemovedOrAPeerHasTrimmed`.

**Cost.** Such a stream is silent meanwhile, as `TestKnownIssueAStreamIsSilentWhileOnlyADeadNodeHasItsHistory` shows. No node can tell a dead one from one that will be back.
