# A torn line stayed in a file that another user had opened

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** Root's shell sent the output of another user's `baton follow` to a file that all may read. After a kill, the next run's first line joined the torn one.

**Cause.** The file was opened again for reading and writing, and without that right nothing was mended.

**Fix.** Reading is enough. The line is removed through the output itself.

**Test.** `TestATornLineLeavesAnotherUsersFile`.

**Cost.** None.
