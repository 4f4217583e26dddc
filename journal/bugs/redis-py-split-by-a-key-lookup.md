# A redis-py pipeline with `ZUNIONSTORE` could still change its order at a move

**Found by** an independent tester of direct clients (a model).

**How it showed.** With the recommended settings, 15 pipelines of 1,006 ran out of order in 61 moves.

**Cause.** The settings keep one map while a pipeline is split, and take the first request for the end of that. But the library sends `COMMAND GETKEYS` during the split, for a command whose keys are in no fixed place.

**Fix.** That request does not end it.

**Test.** The `order` check of `TestRedisPysSettingsKeepAPipelinesOrderAndAQuietSubscriber`, in `interop`, has such a command.

Another tester found that an argument such as `subscribe` lifted a request's timeout, so that it waited on a frozen node. The pattern now matches only a command's name, as the `bounded` check shows.

**Cost.** An application must copy the settings again.
