# The recommended client settings lost jobs of workers in `BLPOP`

**Found by** an independent tester of applications and stock clients (a model).

**How it showed.** With the manual's settings for direct connections, 40 ioredis workers lost 2 to 5% of jobs on a healthy cluster, with no error. redis-py and node-redis lost some too.

**Cause.** Those clients' socket timeouts also cover a blocking pop. Each idle worker hung up every 2 s, and the oldest waiter, which is served first, was the one about to. No server can take back a reply that crosses a hang-up: Valkey loses jobs with these settings too.

**Fix.** The settings keep their timeouts off pops. ioredis has none, since its refresh has its own and drops a frozen node. node-redis pings from a timer, as each write restarts its timeout. redis-py lifts its timeout for a request that has a pop. go-redis and rueidis did that already.

**Test.** `TestRecommendedSettingsLetAPopWait`, in `interop`, with all six clients. The tester's script has the old settings in it; with the new ones, 573 of 573 jobs arrived.

**Cost.** A redis-py pop that waits on a frozen node stays there until that node returns. Other requests leave it as before: the worst of four freezes, with 64 partitions, took ioredis 0.79 s, node-redis 0.23 s and redis-py 1.63 s.
