# At a disk or history limit, a transaction was saved and its message refused

**Found by** an independent tester of the core (a model).

**How it showed.** One of three nodes had 100 MiB of disk free, or held history was at its budget. `MULTI; DEL hold; PUBLISH seats hold; EXEC` deleted the hold and was answered `UNKNOWN`, every time, on a node and through a gateway. No subscriber ever heard of it.

**Cause.** A transaction's messages go to their homes after it is saved. A home at such a limit refused every `PUBLISH`, since it could not tell those from a client's own.

**Fix.** They go as `ONCE.POST`, which is not refused. Like other writes that add no keys, it waits once a full disk leaves room only for deletes, and is never withdrawn.
Refusing the transaction instead would not do: its own partition may have room when the home has none, and releasing a seat should work on a full cluster.

**Test.** `TestATransactionThatIsSavedAtALimitKeepsItsMessages`.

**Cost.** A new request on links. Such messages can take held history past its budget, as deletes can.
