# `TIME` went back after a move

**Found by** two independent testers, of commands and of the record of requests (models).

**How it showed.** Read-only scripts on one partition got a time up to 247 ms earlier after `baton move`, with one clock for all nodes.

**Cause.** A new active counts on from its last record, so that no key expires early. What a read had been told was in no record.

**Fix.** The log covers every time that a transaction is told. One that writes nothing logs an empty record if its millisecond is new, and its reply waits until the log is saved.
Each epoch starts a millisecond after the log's end. That holds through failovers and restarts too, and needs no bound on the clocks.
Sending the time with a handover would have covered only moves. Sending it with leases would not have covered restarts. Neither was built.

At first that record passed every limit. A tester of the fixes (a model) used it to spend the part of the journal that a full disk keeps for commits. Such a read gets `OOM` once only deletes may go on.

**Tests.** `TestTimeThatAReadWasToldNeverGoesBack`, `TestTimeDoesNotSpendTheJournalsReserve`.

**Cost.** A read-only script or transaction that calls `TIME` takes as long as a write, and a partition logs up to 1,000 empty records a second for them. Not measured.
