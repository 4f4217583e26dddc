# A frozen file system blocked a worker

**Found by** an independent tester of disks (a model).

**How it showed.** While a node's file system was frozen, as volume snapshot tools do, its partitions failed over. But the connections of one worker got no answer at all until the thaw, not even to `PING` or a stream request.

**Cause.** Workers started the journal's writes themselves, with `io_submit`, which waits for a frozen file system.

**Fix.** Only the journal's own thread writes, and the asynchronous path is gone. `RWF_NOWAIT` was tried first, and the worker hung just as before.

**Test.** `TestAFrozenFileSystemHoldsUpNoWorker`.

**Cost.** Two more wake-ups for each batch.
