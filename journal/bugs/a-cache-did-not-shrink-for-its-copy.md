# A cache did not shrink to fit its new copy

**Found by** the fixer of [other bugs of caches](caches-harmed-the-data-beside-them.md) (a model). A full cache on nodes of 96 MiB lost a copy. The only other node had 64 MiB, so the cache stayed a copy short for good, and evicted nothing.

**Cause.** The plan goes by a cache's present size, and its active evicts only for the nodes in its set.

**Fix** (`control/placement/shrink.go`, `control/agent/caches.go`). Each second, the controller tells the active of a cache that lacks a copy what size would fit: the planned node, or else the roomiest. The active keeps to that for 5 s. The plan is unchanged, and places the copy once the reports show that it fits.

| Option | Why not |
|---|---|
| A size in the map | It needs a format level. |
| Plan the copy at once, and let the active go by the new node's room | An active of v0.5.0 would overfill that node. It ignores the message, so its cache only stays short. |

The case then held in three runs of three.

**Test.** `TestACacheShrinksByUpToHalfForTheCopyThatItLacks`, which failed without the fix.

**Cost.** The cache is as small as its smallest node allows, for as long as that has a copy. So it never gives up over half of itself this way, and stays a copy short if only that would do.
