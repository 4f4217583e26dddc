# With the recommended settings, redis-py's `listen()` failed on a quiet channel

**Found by** an independent tester of clients (a model).

**How it showed.** It raised `TimeoutError` after 1.5 s without a message.

**Cause.** The settings lifted their timeout for blocking pops alone.

**Fix.** They lift it after a change of subscriptions too.

**Test.** `TestRedisPysSettingsKeepAPipelinesOrderAndAQuietSubscriber`.

**Cost.** A subscriber on a frozen node goes on waiting there.
