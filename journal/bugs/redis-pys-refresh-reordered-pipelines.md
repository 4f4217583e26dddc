# The recommended settings for redis-py reordered a pipeline's writes

**Found by** an independent tester of clients (a model).

**How it showed.** At a planned move, a list that one pipeline had filled began with its last elements. There was no error.

**Cause.** redis-py looks each command up in its map as it splits a pipeline. The settings' thread replaced the map meanwhile, so a key's first writes went to the old node and its later ones to the new. No node can see that.

**Fix.** The settings keep to one node for each slot until the pipeline has begun to be sent. The tester's load then kept its order through 250 moves, with versions 4.3 and 7.4. A lock against refreshes was not used, since a refresh that meets a frozen node would hold up every pipeline.
On its default options, redis-py has the same race if threads share a client.

**Test.** `TestRedisPysSettingsKeepAPipelinesOrderAndAQuietSubscriber`.

**Cost.** Not measured.
