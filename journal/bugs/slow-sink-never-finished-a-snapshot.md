# A slow sink never finished a snapshot

**Found by** an independent tester of streams and sinks (a model).

**How it showed.** A client that took 800 lines a second began a snapshot of 250,000 keys seven times in 15 minutes. Two followers whose sinks accepted every batch took each other's partitions 31 times in 90 s.

**Cause.** The library sends no `READ` while it has two batches in hand, and the node ended a snapshot after a minute without one. And only a poll or a commit counted as progress, while a snapshot has nothing to commit.

**Fix.** Any command keeps a snapshot open, and the library pings while its caller shows progress. `Consumer.NoteProgress` says so, and `baton follow` and the gateway call it. For a caller that only polls, the patience doubles each time a snapshot stalls.

**Test.** `TestASnapshotStaysOpenWhileItsConsumerPings`, `TestASlowCallerKeepsItsSnapshotOpen`, `TestASinkThatTakesASnapshotSlowlyIsNotStalled`.

**Cost.** A stuck caller keeps a node's snapshot file for two minutes in place of one.
