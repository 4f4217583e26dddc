# A node dropped the messages of a transaction that it had answered `UNKNOWN`

**Found by** an independent tester of the core (a model).

**How it showed.** A direct client sent `MULTI`, `SET`, `PUBLISH`, `EXEC` while the replicas were out of reach for 1.4 s. It got `UNKNOWN`, the key was saved, and no subscriber heard of it.

**Cause.** The mail is attached to the reply, and went with it when that was replaced by the error. It also did when the client's connection broke.

**Fix.** The reply's gate can still tell whether the record was saved, even after a failover. So the node keeps it with the mail, and posts that if it opens. The rule that keeps a connection's order is now shared with the gateway (`pubsub.Order`).

**Test.** `TestANodePostsTheMessagesOfATransactionThatItLeftInDoubt`. On real processes the message comes about 30 ms after the partition is back. The script that showed the bug wanted it before another connection's later message, which nothing promises, and so passes only if it waits.

**Cost.** The mail counts as watches do, and is dropped if there is no room for those. A deposed node that gets no copy of the partition within ten minutes never learns the outcome, and [one that dies](transaction-saved-without-its-messages.md) still loses the mail.
