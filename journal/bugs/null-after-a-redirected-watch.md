# A redirected `WATCH` failed a later transaction

A direct client read `MOVED` for its `WATCH`, and went on to another transaction. That got null, and did not run. [A check of the promises](../promises-under-faults.md#again-with-glimpses-eviction-and-surges) met it once, and v0.4.1 has it too.

**Cause.** A node forgets a failed watch once the client has every reply and no input is left. Before a redirect it looks ahead for input. A look that found nothing left an empty block, which passed for input until the next turn, and the client's next request could come first.

**Fix.** The empty block is dropped. A client on the node's core then got no null in 500 tries, for 37 in 258 before. The test is `TestALookAheadThatFindsNothingLeavesNothingUnread`.
