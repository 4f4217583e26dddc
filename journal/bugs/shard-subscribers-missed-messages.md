# After a move, node-redis and ioredis missed shard messages

**Found by** a reading (by a model) of [the fix that stopped their repeats](shard-subscribers-heard-twice.md). It was never released.

**How it showed.** Two processes of each client heard eight shard channels on nodes through 60 moves. They missed several messages of most channels, and the applications were told nothing.

**Cause.** The old node ended the subscription, and the new one began it when the client came, as Redis does. The clients leave no other way (their sources were read): ioredis subscribes at each new active whatever the old one says, and node-redis sends `SUNSUBSCRIBE` only there. Closing the connection is worse, since node-redis then subscribes at the old node again, and drops the `MOVED`.

**Tried.** In dfc2731, the old node's courier stops the subscription at its place in the log, and passes that to the new active. That one reads again from there, and collects the messages until the client comes. Runs of the real clients showed four more things that it needs:

- **ioredis may come first,** after a refresh of its own. So a new active holds these clients' `SSUBSCRIBE` for a second. With 250 ms, 2 of 8 runs on an overloaded machine had a gap.
- **node-redis takes a `sunsubscribe` for a reply** if it is waiting for one, and then never subscribes again. Its recommended `pingInterval` made that happen. So a client that has pinged in the last 500 ms is told right behind its next reply. Others are told at once, since an `sUnsubscribe` between the client's refresh and that push does nothing, as with Redis.
- **A second move during the `SSUBSCRIBE`** took the kept subscription away before it was confirmed. That command gets `MOVED`.
- **Two nameless processes at one address** took each other's subscriptions when a partition moved twice within a second: one heard eight messages twice, and the other missed them. Nothing that they send tells them apart.

Holding publishers until the subscribers return was not built: a client that has gone would stall the partition. Nor was replaying to every new subscriber, which repeats messages to one that leaves and joins again.

All this was [later kept only for ioredis 6](ended-shard-subscriptions-went-deaf.md). That client could still miss messages, if either node failed during the move or if nameless processes shared an address, so P9 needed an exception.

**Fix.** It is all undone. A node ends no subscription that its client has not ended, and P9 has no exception.

**Test.** `TestAShardSubscriptionOutlastsAMoveWhoeverItsClientIs`. The tests of the hand-over went with it.

**Cost.** After a move, ioredis 6 can [hear a message twice](shard-subscribers-heard-twice.md), as at 70cda98.
