# One `LREM` froze the Redis of the way back for minutes

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `LREM` took 10,000 of a list's 100,000 elements. Valkey then answered `BUSY` for minutes, in a script that could not be killed, and grew by 30 MiB a second. Single removals from the middle went at 20 a second.

**Cause.** Each removal is a splice. For each, the script took the shorter end off the list and pushed it back.

**Fix.** Away from the ends, it sets the elements to a tombstone, and removes all of one command's with a single `LREM`. An insertion is a `LINSERT` after such a tombstone. The tombstone has a digest of the new marker, which holds a random id.
At first that went for insertions near the tail too. `LINSERT` searches from the head, so another tester (a model) held Redis for 13 s with 1,500 of those. They move the tail instead.

**Test.** `TestTheWayBackEditsTheMiddleOfAListInPlace`.

**Cost.** Each edit in the middle still costs Redis a search, as the command itself would, and a batch's edits of one partition are one script.
