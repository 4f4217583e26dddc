# After a move, ioredis heard shard messages twice, and node-redis could not unsubscribe

**Found by** an independent tester of stock clients and applications (a model).

**How it showed.** After three nodes were restarted in turn, ioredis's cluster client heard over half of 32 shard channels twice, for good. After one move, node-redis went on hearing a channel that it had left.

**Cause.** Both subscribe again at a channel's new active, and rely on the old one to end the subscription, as Redis does. A Baton node kept it.

**Fix.** For these two a node does as Redis does (`front/session/shards.go`): it redirects `SSUBSCRIBE`, and when a home leaves it pushes `sunsubscribe`, after the messages saved so far. Other clients keep their subscriptions: the tester saw them hear each message once.

**Test.** `TestAShardSubscriptionThatItsClientMovesEndsAtTheOldNode`.

**Cost.** This left a gap until the new subscription, which [a later fix](shard-subscribers-missed-messages.md) closed. It was then [undone for all but ioredis 6](ended-shard-subscriptions-went-deaf.md).
