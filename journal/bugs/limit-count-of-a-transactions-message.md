# `PUBLISH` in a transaction counted only the subscribers that its node knew

**Found by** a reading of the manual (by a model).

**How it showed.** On five nodes, one subscriber heard the messages of 16 transactions, and 7 of them counted 0.

**Cause.** A transaction's reply is made where its keys are, and only the nodes with a copy of a channel's home know its subscribers.

**Fix.** The reply already waits until the homes have the messages. Their counts now come back with that news, and the client's gateway or node puts them into the reply of `EXEC`.

**Test.** `TestAPublishInATransactionHasTheCountOfItsHome`. The run on five nodes now counts 1 in all 16.

**Cost.** No further wait. A node keeps about 4 MiB of its latest counts. They travel in a field that v0.4.0 leaves empty and ignores, so beside that release the count is as before.

**What is left.** The counts are not logged. If a partition changes its active after it has listed the mail as posted, and before its gateway has heard so, the transaction keeps its own count. `TestKnownIssueATransactionKeepsItsOwnCountAtARoleChange` shows it.

Nor can a node know at once that a gateway's subscriber has left.

## Scripts

A script uses its count while it runs, and can store it. `e2e/known/script_counts_no_far_subscriber.py` is expected to fail.

**Tried.** Every channel was made known to every partition, as patterns are. On eight simulated nodes a far script then counted 1 where it had counted 0. But with the script's partition down, a `SUBSCRIBE` to a channel whose home was healthy got its connection closed, where it is answered today. Every node would also hold every channel. It was taken out.

**Why it cannot always be right.** Let the script's partition be cut off from a channel's home and from a subscriber's gateway. In one history the subscriber then subscribes, and in the other it does not. The script's nodes see the same in both, so they store the same count, and one is wrong. To avoid that, either `SUBSCRIBE` must wait for every partition, which is what was tried, or the script must wait for the home while it holds its own partition, and fail if the home is out. Today both go on, and the manual says so.

**Not built.** The count could be right while nothing is out, if a script asked each home and fell back on its own count after a wait. It would hold its partition for a round trip per channel, or be undone and run again for each.
