# With the recommended settings, a busy node-redis worker lost jobs

**Found by** an independent tester of direct clients (a model).

**How it showed.** A process had two `BLPOP`s waiting, and each job computed for 2 s. Four jobs of eight were gone.

**Cause.** Pings keep `socketTimeout` off a pop, but they need the event loop. After a long job the timeout fired first, and closed the other connection with its reply unread.

**Fix.** The settings give pops and subscriptions a second client, with no timeout. The first cannot do without it: the same option bounds its requests for the map, and one that hung on a frozen node would stop every later refresh. The tester's script then gets eight jobs of eight.

**Test.** `TestRecommendedSettingsLetAPopWait`, in `interop`, now holds the event loop for 2 s.

**Cost.** One more connection to each node. A pop may stay with a frozen node until that returns.
