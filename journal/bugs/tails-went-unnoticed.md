# Nobody was told of a tail, and the ninth erased the first

**Found by** a reading of the manual against the code (by a model).

**How it showed.** Two old disks lost acknowledged writes. The third kept them as a tail, but status said nothing, and later power cuts pushed the file out.

**Cause.** A plain power cut leaves the same file, so tails were made quiet and bounded. But an operator who does not know that a disk was old has no other sign of the loss.

**Fix.** Status names the nodes that have tails, until the files are moved away. It says what cut the changes off, and not that they were acknowledged. Only `history-age` removes one.

**Tests.** `TestAPowerCutLeavesOnlyASmallTailAndStatusNamesItUntilItIsMoved` and `TestANodeKeepsAllTailsOfAPartition`. They replace two that required the opposite.

**Cost.** A power cut after which one node starts late can now end in a warning. That left files in [4 of 16 runs](last-writes-dropped-after-a-restart.md#what-a-plain-power-cut-costs).
