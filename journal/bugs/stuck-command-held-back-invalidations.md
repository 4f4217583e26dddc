# A stuck command held back all of its connection's invalidations

**Found by** an independent tester of caching (a model).

**How it showed.** A caching connection had a `BLPOP` in flight when the gateway lost its way to that node. For 20 s it heard of no change, even of a key on a healthy node.

**Cause.** Each invalidation stands behind the connection's last unanswered command, so that it cannot pass a reply with the old value. A pop that has been sent is never given up, and a user's timeout can be long.

**Options.** Standing only behind reads cures the pop, but not a read that is stuck under a long timeout. Standing behind reads of the same key is not enough either: the client may have an earlier reply for that key, and `BCAST` keeps nothing for each key.

**Fix.** An invalidation that has waited 250 ms is sent ahead as well. It goes again if a reply has been given since, and once more at its turn. A watched partition now counts as silent after 1.75 s, not 2, so the promised 4 s hold with this wait.

**Test.** `TestAStuckCommandHoldsBackNoInvalidation`, `TestAnInvalidationThatWentAheadFollowsTheReplyToo`.

**Cost.** Behind a slow reply a key is invalidated twice or more, which costs at most a read each time.
