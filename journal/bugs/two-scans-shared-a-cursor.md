# One of two node-redis scans failed for 30 minutes after a restart

**Found by** an independent tester of clients (a model).

**How it showed.** Two scans on one client, or a cursor that was resumed on another connection, got "a node has lost its slots" on a settled cluster.

**Cause.** The session remembered when each cursor's walk began, and forgot that at its first use. Equal scans get equal cursors.

**Fix.** The store's cursors are multiples of 1,024, and their low bits carry the node's count of such losses when the walk began. Nothing is remembered.

**Test.** `TestScansByTheLatestMapMayShareTheirCursors`.

That count left [a gap at restarts](scan-passed-the-guard-after-a-restart.md).

**Cost.** None.
