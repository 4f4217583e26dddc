# With thousands of backfills on one node, a `READ` can take over 5 s

**Found by** a comparison of the manual's pages, and a trial (by a model). **Not fixed.**

**How it shows.** One node with one worker shared four cores with a saturating on-sale. With 400 connections that read old history, the slowest `CHANGES.READ` took 2.0 s. With 2,000 it took 8.2 s. Each is one run. No change was missed.

**Cause.** Each such batch waits for one of the scheduler's threads, in order, and that wait has no deadline.

**What was tried.** Sharing 2 s among the waiting batches, in place of 100 ms for each, did not help: the slowest of 2,000 took 12.3 s, in one run on a busy machine. It was undone.

**What a fix needs.** A batch that is waiting holds its connection's buffer and socket, so it cannot be answered empty from the worker. It would have to wait on the worker for a place instead, and keep its turn across empty replies.

**Test.** `e2e/known/thousands_of_backfills_wait.py`, which is expected to fail.
