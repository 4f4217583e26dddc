# Large renames keep a restarted replica out

**Found by** an independent tester who checked a record of requests (a model). It is not fixed.

**How it shows.** One client renames a sorted set of 100,000 members back and forth without a pause. A replica that was stopped for 8 s is still out 30 s after its restart. Writes are saved on two copies meanwhile, and status says so. The case is `e2e/known/renames_keep_a_replica_out.py`.

**Cause.** A copy is not admitted while it has over 4 MiB of its log to apply, since a failover to it would take long. Writes are held back only for members with such a backlog. So they come as fast as the other replica applies them, and the pending copy, which is no faster, never gains.

**What was tried.** A trial build held writes back for a pending copy's backlog too. The replica was back after 9 s, but the partition took no write for 7.5 s of them, and two got `TRYAGAIN`. That is worse than a missing third copy, so it was not kept.
Holding writes to half of what the pending copy applies would avoid that. But it lets a node that is no member slow a partition, at every refill under load, and was not tried.
