# A job pushed during a failover went to a later waiter

**Found by** an independent tester of stock clients and applications (a model).

**How it showed.** Two workers waited on two gateways, half a second apart. The active was frozen and a job pushed. Over a third of the jobs went to the second worker.

**Cause.** A new active knows no waiters until the gateways send their waits again, and it called the first that came while an element was there.

**Fix.** After a role change, nobody's turn comes until 50 ms after the first waiter is back. One that was called meanwhile checks that it is still at the front (`replica/partition/waiters.go`). Waits are not logged, so the active cannot know who is missing, and the wait has to be bounded.

**Test.** `TestAWaiterThatReturnsLateFromAMoveKeepsItsPlace`.

**Cost.** The first blocking pops after a partition's role change take up to 50 ms longer.
