# A restore to a moment asked for room for flushed keys

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `restore --at` a moment after a large flush found one key, and refused a node of 128 MiB because it "would hold about 196 MiB".

**Cause.** A store frees large garbage a little at a time. A node does that on a timer, and the tool's replay has none, so the size that it noted included the garbage.

**Fix.** The tool frees it all before it measures.

**Test.** `TestAMomentAfterAFlushNeedsNoRoomForWhatWasFlushed`.
