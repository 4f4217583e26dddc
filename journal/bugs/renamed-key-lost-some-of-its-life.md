# A key that was renamed across partitions lost some of its life

**Found by** an independent tester of the core (a model).

**How it showed.** A change of active left a partition's time 40 ms late. A hold of 500 ms was renamed from there while the lender's replica paused for 40 ms, and a rival had the seat after 462 ms.

**Cause.** A deadline that crosses is moved by the difference of the two partitions' times. The home took the possible difference that was nearest 0, and all of the loan's wait counted as doubt. The times of a Redis stream's deliveries were not moved at all.

**Fix.** The grant has its partition's lag, and its node's clock when the petition came and when the grant went. So lags count exactly, and only the messages' own travel leaves doubt about the nodes' clocks. Deliveries move as deadlines do.

**Test.** `TestARenamedKeyKeepsItsLifeWhenItsLoanIsSlow`, `TestAScriptKeepsIdleTimesByTheirOwnPartitionsTime`.

**Cost.** Three numbers in a grant, which older nodes ignore. The fix holds once both nodes have it.

**What is left.** If the nodes' steady clocks differ and a message between them is slow, a life is off by the lesser of the two (`TestKnownIssueASlowLinkHidesThatClocksDiffer`).
A lender that is 40 ms ahead and whose grant takes 40 ms sends the same numbers as one in step whose petition takes 40 ms. Taking the safe end of that range would move the date of every renamed key in a healthy cluster. Heartbeats could narrow it, which has not been tried.
