# A frozen file system blocked a worker

**Found by** an independent tester of disks (a model).

**How it showed.** While a node's file system was frozen, as volume snapshot tools do, its partitions failed over. But the connections of one worker got no answer at all until the thaw, not even to `PING` or a stream request.

**Cause.** Workers started the journal's writes themselves, with `io_submit`, which waits for a frozen file system.

**Fix.** Only the journal's own thread writes, and the asynchronous path is gone. `RWF_NOWAIT` was tried first, and the worker hung just as before.

**Test.** `TestAFrozenFileSystemHoldsUpNoWorker`.

**Cost.** Two more wake-ups for each batch, and so 8 to 26% of the peak. Three nodes shared six cores of a quiet machine, with 200,000 keys and fixed connections (`benchmarks versus`, three runs of 2 s each, in turn). Thousands of operations a second: the median, and the range.

| | 30% writes, 600 × 1 | All writes, 384 × 1 | 30% writes, 72 × 64 | All writes, 36 × 64 |
|---|--:|--:|--:|--:|
| Before, at 50c6927 | 216 (210–217) | 124 (116–133) | 1,246 (1,227–1,346) | 609 (573–612) |
| After, at 1afa620 | 159 (158–164) | 114 (111–117) | 983 (875–1,064) | 490 (477–569) |
