# One huge `SUBSCRIBE` held up a gateway's other clients

**Found by** an independent tester of the guards (a model).

**How it showed.** A `SUBSCRIBE` of 600,000 names stopped a worker for 4.2 s. It failed with `UNAVAILABLE`, and so did another client's command. One of a million failed after 3 s.

**Cause.** Each name takes some microseconds to add and to tell a node of, and as long to take back, all in one turn of the loop.

**Fix.** One command takes at most 200,000 names, which is refused in 0.2 s. A connection may still gather more with several. When many are dropped at once, by `UNSUBSCRIBE` or a close, the nodes are told of 4,096 in each turn.

**Tests.** `TestASubscribeOfTooManyNamesIsRefused`. `TestManyTopicsAreAllDroppedInTheEnd` shows that the turns are right, and passes without them.

**Cost.** A longer command must be split. On a busy machine, other clients still waited 0.7 s for the longest, and 0.8 s when a connection with 600,000 closed. None got an error.
