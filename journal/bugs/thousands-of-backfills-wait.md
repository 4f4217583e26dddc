# With thousands of backfills on one node, a `READ` took over 5 s

**Found by** a comparison of the manual's pages, and a trial (by a model).

**How it showed.** One node with one worker shared four cores with a saturating on-sale. With 400 connections that read old history, the slowest `CHANGES.READ` took 2.0 s. With 2,000 it took 8.2 s. No change was missed.

**Cause.** Each such batch waited for one of the scheduler's threads, in order, and that wait has no deadline. It holds its connection's buffer and socket meanwhile, so it could not be answered from the worker.

**Fix.** Only eight batches for each thread are given to the scheduler at a time. The other `READ`s wait on their workers, and are answered empty after 1.5 s. A connection keeps its ticket, so each has its turn.
Nothing is prefetched while some wait: those jobs share the threads, and on a slow disk they alone made a `READ` take 5 s. With 4,000 connections the slowest took 1.9 s, in each of two runs.

**What failed.** Sharing 2 s among the waiting batches, in place of 100 ms for each. The slowest of 2,000 took 12.3 s.

**Test.** `TestEachOfACrowdOfBackfillsIsAnsweredInTimeAndGetsItsTurn`, in which it took 12.7 s.

**Cost.** Such a crowd goes without prefetching, and each of its connections gets an empty reply every 1.5 s. In that test all had their first changes after 13.0 s, and before after 12.7 s.
