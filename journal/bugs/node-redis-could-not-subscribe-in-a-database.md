# Above database 0, node-redis's cluster client could not subscribe to shard channels

**Found by** an independent tester of clients (a model).

**How it showed.** In database 1, most `sSubscribe` calls ended with too many redirects.

**Cause.** [An earlier fix](shard-subscribers-heard-twice.md) redirected this client to each channel's home. Its map names only the database's active, so it came back to the same node.

**Fix.** No `SSUBSCRIBE` is redirected, since that fix was [undone](ended-shard-subscriptions-went-deaf.md).

**Test.** `TestAClusterClientSubscribesToAnyShardFromAnotherDatabase`.

**Cost.** None.
