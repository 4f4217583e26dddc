# A short pipeline outlasted its client, and a write ran twice

**Found by** an independent reviewer of the design (a model).

**How it showed.** With the nodes frozen, forty pairs of `INCR` and `WAIT` took 8.8 s under a timeout of 1.8 s. go-redis sent them all again, and an `INCR` ran twice with no error. Twenty pairs of `LPUSH` and `BLPOP 0.01` took 36 s.

**Cause.** Each command that had waited got a fresh tenth of the timeout. Each blocking pop and each change of subscriptions got a whole one.

**Fix.** [One rule](../deadlines.md) times a command from its arrival. The forty pairs take 1.8 s.

**Tests.** `TestAPipelineWaitsOneTimeoutForAnOutage` has twelve kinds of pipeline. Eleven took 3.6 to 36 s before. `TestChangesOfSubscriptionsWaitOneTimeoutForAnOutage` took 9 s.

**The checker** timed each call from the reply before it, and so saw nothing. It now also times a call from its sending while its connection is served nothing. The old gateway fails that in 9 of the first 40 `transactions` seeds.

**Cost.** A healthy write behind a whole timeout is refused.
