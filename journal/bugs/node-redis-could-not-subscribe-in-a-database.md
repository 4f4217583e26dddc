# Above database 0, node-redis's cluster client could not subscribe to shard channels

**Found by** an independent tester of clients (a model).

**How it showed.** In database 1, most `sSubscribe` calls ended with too many redirects.

**Cause.** [An earlier fix](shard-subscribers-heard-twice.md) redirected this client to each channel's home. Its map names only the database's active, so it came back to the same node.

**Fix.** Above database 0 it subscribes like any other client. If that active changes, it closes the connection by itself, so it hears nothing twice.

**Test.** `TestIORedisSubscribesToAnyShardFromAnotherDatabase`, since the redirect was [later kept only for ioredis](ended-shard-subscriptions-went-deaf.md).

**Cost.** None.
