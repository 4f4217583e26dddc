# A returning node holds a database twice

**Found by** an independent tester of large data (a model). **Open.** Three nodes were 85% full with database 1, and one returned after its history was trimmed. It took 3,650 MiB with a limit of 2,048, and 342 writes to database 0 got `OOM` over 5 s. `e2e/known/memory/returning_node_holds_a_database_twice.py` shows it.

**Cause.** A refill builds the new copy beside the old one, which lives until the swap. The plan counts one copy.

**A fix** is in [a patch](../patches/drop-an-old-copy-for-its-refill.patch). Each of its three parts proved necessary.

- A refill that comes to the room which is kept for writes empties the old copy, and starts again. It does not guess beforehand, since the database may have grown, and several refills may fit only one at a time.
- The node goes on reporting the old size while the copy is pending. Without that, the plan took the copy from a simulated node that was 97% full, and left the partition short.
- A fill that lacks room frees dropped copies itself. Without that it outran their thread, and 22 writes still got `OOM` over 1 s.

**What has been run on it.** The case held in two runs of two, with no write refused and 2,150 MiB at most. Its test, `TestAReturningNodeHoldsADatabaseTwiceOnlyIfItHasTheRoom`, passes, and fails without either of the first two parts. The tests of `replica`, `control`, `node` and the simulator passed before the third part was added. **After it, only the tests of fills were run,** and no tester has tried to break it. That is why it is not applied.

**What it would cost.** What had been fetched is fetched again. Until the refill ends, `baton recover` has no old copy on that node, which matters if all the others are lost just then.

**What it leaves.** A copy that a set names, or that its partition needs before it can serve, is still held twice: it may be what a recovery needs. By a reading, so is a standby's copy that its shipper loads again.
