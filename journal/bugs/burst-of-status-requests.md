# A burst of status requests got live nodes failed over

**Found by** an independent tester of the guards (a model).

**How it showed.** 1,000 connections of a read-only user asked one node for the status at once. Every one of 16,384 partitions changed its epoch, and the node reached 2.9 GiB.

**Cause.** Each request took a census on every node's control loop, and built its reply outside the allowance.

**Fix.** A node takes a few censuses at a time. Those who come meanwhile share the next, which starts after they came, so nobody gets an older answer than before. The same goes for the cluster's past load.
A request also claims its reply's memory from the allowance before it starts.

**Test.** `TestABurstOfStatusRequestsSharesAFewAnswers`, `TestStatusesThatNobodyReadsStayWithinTheAllowance`.

**Cost.** In a burst, a request waits for up to two censuses, and for memory like any other large reply.
