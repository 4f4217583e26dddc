# One of two node-redis scans failed for 30 minutes after a restart

**Found by** an independent tester of clients (a model).

**How it showed.** Two scans on one client, or a cursor that was resumed on another connection, got "a node has lost its slots" on a settled cluster.

**Cause.** The session remembered when each cursor's walk began, and forgot that at its first use. Equal scans get equal cursors.

**Fix.** The store's cursors are multiples of 1,024, and their low bits carry the node's count of such losses when the walk began. Nothing is remembered.

**What remains.** A walk that spans its node's restart has one chance in 512 of finding the same count, since one of those bits marks a repeat. A cursor must be exact as a JavaScript number, and all its 53 bits are in use, so some two runs of a node must share a mark. To repeat every scan that began in the same quarter of an hour as a restart would give duplicates to scans that met no fault. `TestKnownIssueAScanThatSpansARestartCanPassTheGuard` shows it.

**Test.** `TestScansByTheLatestMapMayShareTheirCursors`.

**Cost.** None.
