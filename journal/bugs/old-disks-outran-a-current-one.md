# Two old disks won because they loaded sooner

**Found by** a second reader of [that limit](limit-two-old-disks.md) (a model).

**How it showed.** All three nodes started together, two on old images. In 3 runs of 3 the partitions went on without 150,000 keys or more, which the third was still loading.

**Cause.** A recovery went ahead at two answers, though a third was on its way.

**Fix.** It waits for a member that is up and loading, for up to two minutes from its start.

**Test.** `TestARecoveryWaitsForAMemberThatIsLoading`.

**Cost.** After a restart of a whole set, a partition serves once its slowest copy is loaded, and not its second. An independent tester (a model) gave one node of five 200 ms for each read of a snapshot. The longest outage was 17 and 18 s in two runs, against 3.5 s at 50838410.
