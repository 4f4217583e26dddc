# Where few keys had a deadline, any of them was evicted

**Found by** an independent tester who read other systems' reports (a model).

**How it showed.** A `volatile-ttl` cache had a million keys with no deadline, 50 sessions of 30 days, and pages of ten minutes. Half of the sessions were evicted. `volatile-lru` had the same mistake.

**Cause.** A sample ended after 16,384 slots, which there held about three candidates. The worst of any sample was evicted, however small that was.

**Fix.** A sample has at least 64 candidates, or all that there are. To find them cheaply, it passes over the segments and groups that have no deadline, by the bounds that expiry keeps, and makes the other bounds exact.

**Test.** `TestTheWorstKeysGoWhenFewHaveADeadline`. The tester's case now keeps all 50 sessions.

**Cost.** With very few deadlines, one sample may pass over every segment of its partition, of which there is one for several hundred keys.
