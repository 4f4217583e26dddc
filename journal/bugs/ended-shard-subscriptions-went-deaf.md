# node-redis and ioredis 5 stopped hearing a shard channel after a move

**Found by** an independent tester of a node's connections (a model). It came from [the fix for repeats](shard-subscribers-heard-twice.md), and was never released.

**How it showed.** After a planned move, three clients heard nothing more, with no error and an open connection: ioredis 5.11 on its default options, node-redis's single-server client, and its cluster client if two moves came within a second.

**Cause.** The node ended their subscriptions, and trusted them to subscribe at the new active. ioredis 5 ignores a `sunsubscribe` that it did not ask for. node-redis's two clients give the same name, and only one follows the map. That one takes the push for the reply to a request in flight.

**Tried.** ioredis 5 fetches the map when its connection closes, so the node kept all its subscriptions and closed it. One move then lost nothing, but 60 lost up to 8% of a channel's messages.

**Fix.** The fix is undone, since silence is worse than a repeat: first for these clients, and [then for ioredis 6](shard-subscribers-missed-messages.md).

**Test.** `TestAShardSubscriptionOutlastsAMoveWhoeverItsClientIs`.

**Cost.** [The repeats](shard-subscribers-heard-twice.md) are back, as at 70cda98.
