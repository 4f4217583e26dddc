# A gateway numbered writes under an id that had expired

**Found by** independent testers of recorded histories and of long runs (models).

**How it showed.** On a healthy cluster, the first writes after ten quiet minutes got `UNKNOWN The cluster has been restored or recovered`. It took a client that hung up with a write in flight, or a gateway that froze while it opened an id.

**Cause.** An idle id was retired only if none of its writes was unanswered. And its age counted from when the answer to `ONCE.OPEN` was read.

**Fix.** A stale id numbers nothing more, and is replaced once its writes are answered. Its age counts from when it was asked for.

**Test.** `TestAnAbandonedWriteKeepsNoExpiredIDInUse` and `TestAnIDAgesFromWhenItWasAskedFor`.

**Cost.** None.
