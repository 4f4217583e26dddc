# `PUBLISH` in a transaction counted only the subscribers that its node knew

**Found by** a reading of the manual (by a model).

**How it showed.** On five nodes, one subscriber heard the messages of 16 transactions, and 7 of them counted 0.

**Cause.** A transaction's reply is made where its keys are, and only the nodes with a copy of a channel's home know its subscribers.

**Fix.** The reply already waits until the homes have the messages. Their counts now come back with that news, and the client's gateway or node puts them into the reply of `EXEC`.

**Test.** `TestAPublishInATransactionHasTheCountOfItsHome`. The run on five nodes now counts 1 in all 16.

**Cost.** No further wait. A node keeps about 4 MiB of its latest counts. They travel in a field that v0.4.0 leaves empty and ignores, so beside that release the count is as before.

## A role change

The counts are not logged, so a partition's new active lacked them. If the mail was listed as posted, the transaction kept its own count. If not, it was posted again, and the home counted afresh, without a subscriber that had heard it and left.

**Fix.** A home remembers its replies to stamped messages, and gives a repeat the first one. A gateway that hears of no counts asks each home what it counted. For that, an `EXEC` with a `PUBLISH` that is sent again gets its receipt even once the mail is posted.

To ask for today's count would have been simpler, but it is wrong if a subscriber has come or gone, even where the transaction's own count was right.

**Tests.** `TestATransactionHasItsHomesCountsAfterARoleChange` and `TestAHomeTellsItsCountsOnlyToThoseWhoMayPublishThere`.

**Cost.** Another 4 MiB on a node, and an entry in a map for each such message. After a role change, or beside a node of v0.4.0, the reply takes up to two more round trips. A home gets 200 ms to answer, so that its outage does not put a saved transaction in doubt.

**What is left.** If the home's active fails too, no process knows the count (`TestKnownIssueATransactionKeepsItsOwnCountIfItsHomeFailsToo`). The same goes for an active that has the transaction only in a snapshot, which does not say what record it was. Logging the counts would need a new format level.

Nor can a node know at once that a gateway's subscriber has left.

## Scripts

A script uses its count while it runs, and can store it. `e2e/known/script_counts_no_far_subscriber.py` is expected to fail.

**Tried.** Every channel was made known to every partition, as patterns are. On eight simulated nodes a far script then counted 1 where it had counted 0. But with the script's partition down, a `SUBSCRIBE` to a channel whose home was healthy got its connection closed, where it is answered today. Every node would also hold every channel. It was taken out.

**Why it cannot always be right.** Let the script's partition be cut off from a channel's home and from a subscriber's gateway. In one history the subscriber then subscribes, and in the other it does not. The script's nodes see the same in both, so they store the same count, and one is wrong. To avoid that, either `SUBSCRIBE` must wait for every partition, which is what was tried, or the script must wait for the home while it holds its own partition, and fail if the home is out. Today both go on, and the manual says so.

**Not built.** The count could be right while nothing is out, if a script asked each home and fell back on its own count after a wait. It would hold its partition for a round trip per channel, or be undone and run again for each.
