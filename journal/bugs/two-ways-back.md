# Two ways back into one Redis dropped each other's changes

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With their own names and prefixes, one brought 70 of 1,000 keys, and both exited with 0.

**Cause.** They shared markers, so each took the other's token and sequence for those of a later process of its own.

**Fix.** Markers are named by the prefixes. Ways back whose keys overlap are refused, unless the later starts from a snapshot; the earlier then stops.

**Test.** This fix and its test gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestWaysBackThatRunAtOnceApplyEachChangeOnce`.

**Cost.** A way back with prefixes copies its markers to their new names, [once](way-back-upgrade.md).
