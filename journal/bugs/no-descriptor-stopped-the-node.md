# A node exited when it could not open a file

**Found by** a developer (a model), following up [the readers of snapshots](snapshot-readers-used-up-descriptors.md).

**How it showed.** With its limit on open files lowered while it ran, a node exited at its next checkpoint. Many backups at once, or a machine whose table of files is full, would do the same, and to all nodes together.

**Cause.** Any error but a full disk was taken for a disk that cannot be trusted.

**Fix.** Opening a file to write it waits for a descriptor (`diskguard`), and the keeper tries a read again later. If the wait lasts, [the node is replaced](a-node-out-of-descriptors-was-never-replaced.md).

**Test.** `TestANodeWaitsForADescriptor`.

A lack of inodes was tried at the same time, and needed no fix: it shows as a quota. `TestANodeWithNoInodesLeftGoesOnOnceThereAreSome` keeps it so.
