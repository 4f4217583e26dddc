# A hidden crash closed a connection whose transactions overlapped

**Found by** an independent tester of the gateway (a model).

**How it showed.** One connection sent small transactions without waiting. A kill closed it, with 7 to 26 in doubt. An idle one was closed after `WATCH` and `TIME`.

**Cause.** A trail dropped its answered commands only when the oldest unanswered one was outside a transaction, which an `EXEC` never is. So it filled up. `TIME` broke the trail, which cannot begin again within a transaction.

**Fix.** While an `EXEC` is the oldest, the trail advances to the start of its transaction. `TIME` and `ECHO` are among the commands that a successor may repeat.

**Test.** `TestAConnectionWhoseTransactionsOverlapIsKept` and `TestAConnectionThatHasAskedForTheTimeInAWatchIsKept`.

**Cost.** One small allocation for each transaction, with `--hide-crashes`. An idle connection whose open transaction has had a rejected command, or another that breaks the trail, is still closed. It has nothing in doubt.
