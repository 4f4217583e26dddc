# A long backup failed at a partition's second failover

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A partition that took over 30 s to copy met two failovers, 36 s apart. It was out for under 30 ms each time, and `baton backup` exited with 1.

**Cause.** The 30 s of patience ran from the first failure, through all the time in which the partition served. Restores share that code.

**Fix.** A try that got an answer starts the patience anew. It does so ten times at most, since a job that always fails midway would otherwise never end.

**Test.** `TestEachOutageOfALongJobHasItsOwnPatience`.

**Cost.** Such a job takes ten tries longer to fail.
