# A name with given positions skipped changes, in two ways

**Found by** an independent tester of streams and sinks (a model). The table-driven test and reading found two more.

**How it showed.**
- A sink with `From: Now` was started again with its positions and a new name. It lacked the 100 keys written meanwhile.
- One of two processes died in mid-snapshot, after the partition had moved to a copy with more history. The other resumed from its position of start-up, with no rollback, and the sink lacked 100 of 200 keys.
- A given position that needed a snapshot was passed over for `From`.
- If another process had taken the sink back and committed less, a takeover skipped forward to the position of start-up.

**Cause.** Joining stored a "now" even where a position was given, and that passed for a later commit. And the positions of start-up were believed at every claim, before a rewind.

**Fix.** `stream.resume` alone decides. No start is stored where a position is given. A given position outranks what the name stores only if the name is not rewound, this is the process's first claim there, and no other process has been on the list.

Putting the rewind first for everybody was the first plan. By reading, it would have ended a way back for good if that was killed between a snapshot and its commit. The way back checks each event against the place in Redis, so it says so with `ChecksPositions`, and keeps the old order.

**Test.** `TestWhereANameResumes`, of whose 48 cases 10 failed; `TestATakeoverDoesNotSkipToThePositionsOfItsStart`.

**Cost.** A sink that stops between a snapshot and its commit gets the partition again. A process that starts beside another gets again what was stored but not committed, as at any takeover.
