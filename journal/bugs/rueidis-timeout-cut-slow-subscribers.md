# With the recommended settings, a slow rueidis subscriber missed messages

**Found by** an independent tester of clients (a model).

**How it showed.** On a healthy cluster, one message's handler took 4 s. Over 140 of 400 messages were never heard, and `Receive` gave no error.

**Cause.** A handler that is 16 messages behind stops its connection's reader. `ConnWriteTimeout` also bounds the library's own `PING` on that connection, so it closed that after 2 s, and subscribed again.

**Fix.** The settings give subscriptions a client with a timeout of 30 s, and with `DisableRetry`, so that `Receive` reports any lost connection. The tester's script then misses none. No timeout at all was tried first: that subscriber stayed deaf on a frozen node, since rueidis keeps its connections to the seeds.

**Test.** `TestRueidisSettingsKeepASlowSubscriberAndTellOfAGap`, in `interop`.

**Cost.** One more connection to each node. A subscriber takes 30 s to leave a frozen node, and must call `Receive` again by itself.
