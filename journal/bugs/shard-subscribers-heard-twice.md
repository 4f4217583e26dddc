# After a move, ioredis heard shard messages twice, and node-redis could not unsubscribe

**Found by** an independent tester of stock clients and applications (a model). It stays, as a limit. `e2e/known/shard_subscribers_after_a_move.py` shows it.

**How it shows.** After three nodes were restarted in turn, ioredis's cluster client heard over half of 32 shard channels twice, for good. After one move, node-redis went on hearing a channel that it had left.

**Cause.** Both go by their map, and rely on a channel's old active to end the subscription, as Redis does. A Baton node keeps it.

**What was built, and undone.** Each cure lost messages without a word to the application, which is worse than a repeat.

| When a home moves | Why it failed |
|---|---|
| Push `sunsubscribe`, as Redis does | The clients [missed messages](shard-subscribers-missed-messages.md) until they had subscribed again, and [some never did](ended-shard-subscriptions-went-deaf.md). |
| That, and pass the subscription's place to the new active | [A gap remained](shard-subscribers-missed-messages.md) if a node failed meanwhile, or if nameless processes shared an address. |
| Close the connection, for every client | The libraries reconnect by themselves. In 60 moves, ioredis 6 missed 10 to 20 of each channel's 1,442 messages, and node-redis 2 to 8. With no cure, neither missed any. |

**Why no server can fix it.** Let connection A subscribe at the old active. After the move, connection B from the same address subscribes at the new one. There are two ways for that to happen:

1. One ioredis process has refreshed its map, and has both connections. Its application must get each message on just one of them.
2. Two processes on that machine have one each, and the first never refreshes, as ioredis 5 does not by default. It ignores a `sunsubscribe` that it did not ask for. P9 owes each message to both connections.

The cluster gets the same bytes in both, since the library sends no id of its process. So it sends the same, and is wrong in one. Closing A is the only other move, and its client then misses what is published until it is back.
Replaying that gap to the address's next subscriber would give old messages to a third process, which sends the same bytes as a reconnection.
The same goes for node-redis, if B sends `SUNSUBSCRIBE`: another process may send that for a channel that it never had. Valkey chooses the gap, as `e2e/known/subscribers_dropped_at_a_drain.py` shows. Baton chooses the repeat.

Not telling clients of the move is what a node does. But they learn of it from the map, which they need for their keys. A gateway's cluster port has a map that never changes, so the manual sends them there.

**Test.** `TestAShardSubscriptionOutlastsAMoveWhoeverItsClientIs`.
