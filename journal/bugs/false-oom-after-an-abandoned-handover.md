# An abandoned handover gave a large write a false `OOM`

**Found by** an independent reader of the role machine (a model). It was shown by a scripted test, and not on real processes.

**How it showed.** A write was waiting for its replicas to book room when a handover began. A replica then fell silent, and the handover was given up. The write failed as if there were no room.

**Cause.** The handover cancelled the wait, which then counted as a refusal. `Txn.Fail` discarded that error only if the handover was still going on.

**Fix.** A cancelled command's error is always discarded, and it runs again.

**Test.** `TestAWriteThatAnAbandonedHandoverCancelledRunsAgainAndGetsNoError`.

**Cost.** None.
