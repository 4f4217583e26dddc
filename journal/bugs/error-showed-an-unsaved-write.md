# An error showed a write that was then lost

**Found by** an independent tester (a model).

**How it showed.** While the replicas were paused, a `RENAME` made a key 1 MiB. A direct client's transaction of 40 `COPY`s of it was told at once that its changes were too large. The `RENAME` was then lost, and the key had only ever held one byte.

**Cause.** A transaction or script that ran into a limit was undone, and its error was given with no gate. Whether it runs into one depends on what it reads.

**Fix.** Such an error waits as a read does, for the log to be saved and for the lease (`Txn.Fail`).

**Test.** `TestAJobsFailureShowsNoUnsavedWrite`.

**Cost.** These errors can come one sync later. If the active changes meanwhile, the client gets a refusal instead.
