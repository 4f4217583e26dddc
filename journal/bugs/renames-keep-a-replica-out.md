# Large renames kept a restarted replica out

**Found by** an independent tester who checked a record of requests (a model).

**How it showed.** One client renamed a sorted set of 100,000 members back and forth without a pause. A replica that was stopped for 8 s was still out 30 s after its restart.

**Cause.** A copy is not admitted while it has over 4 MiB of its log to apply, since a failover to it would take long. Writes were held back only for members with such a backlog. So they came as fast as the other replica applied them, and the pending copy, which is no faster, never gained.

**Fix.** A pending copy aims to shrink its backlog by half of what it applies, and asks the active for a pause while it is behind that aim. A pause lapses after 250 ms unless the copy has applied more, so one that fails holds nobody up for longer.

Holding writes until the backlog had gone was tried first. The replica was back after 9 s, but the partition took no write for 7.5 s of them.

**Test.** `TestAPendingCopyGainsOnWritesThatComeAsFastAsItAppliesThem`.

**Cost.** In two runs the replica was back after 17 and 18 s. Meanwhile renames fell from 14 a second to 7, and the slowest took 0.45 s, against 0.21 s before. None failed.
Only a partition with records of over 256 KiB, which a pending copy cannot apply as fast as they come, is slowed.
