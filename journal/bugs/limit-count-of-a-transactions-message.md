# `PUBLISH` in a transaction counted only the subscribers that its node knew

**Found by** a reading of the manual (by a model).

**How it showed.** On five nodes, one subscriber heard the messages of 16 transactions, and 7 of them counted 0.

**Cause.** A transaction's reply is made where its keys are, and only the nodes with a copy of a channel's home know its subscribers.

**Fix.** The reply already waits until the homes have the messages. Their counts now come back with that news, and the client's gateway or node puts them into the reply of `EXEC`.

**Test.** `TestAPublishInATransactionHasTheCountOfItsHome`. The run on five nodes now counts 1 in all 16.

**Cost.** No further wait. A node keeps about 4 MiB of its latest counts. They travel in a field that v0.4.0 leaves empty and ignores, so beside that release the count is as before.

**What is left.** The counts are not logged. If a partition changes its active after it has listed the mail as posted, and before its gateway has heard so, the transaction keeps its own count.

A script uses its count while it runs, and can store it or choose its next channel by it. So it would have to hold its partition while it asks each home, or be undone and run again for each channel, and it would fail whenever a home is out. That was not built. `e2e/known/script_counts_no_far_subscriber.py` is expected to fail.
Nor can a node know at once that a gateway's subscriber has left.
