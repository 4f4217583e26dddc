# After a restart, go-redis and ioredis subscribers stayed connected and heard nothing

**Found by** an independent tester of clients (a model).

**How it showed.** A node took over a second to load, or a gateway restarted during an outage. Their subscribers reconnected, and never heard another message. go-redis reported nothing.

**Cause.** The `SUBSCRIBE` that a library sends after reconnecting got `CLUSTERDOWN` or `UNAVAILABLE`. Neither library tries again, since Redis takes that command even while it loads.

**Fix.** In an outage, a connection's first subscriptions get no answer, and it is closed, so the library reconnects. That covers those of its first second too, since channels and patterns are renewed by separate commands. An older subscriber still gets the error, and keeps what it has.
The error cannot be sent before closing, since ioredis then forgets the subscription. To confirm it and then close would tell a new subscriber that it was subscribed.

**Test.** `TestASubscriptionThatMayBeARenewalGetsNoErrorInAnOutage`.

**Cost.** A new subscriber sees an outage as a lost connection, with no reason. Its library may reconnect until the outage ends, and the commands behind its `SUBSCRIBE` wait for that.
[Two ways to answer it](first-subscribe-goes-unanswered.md) were tried.
