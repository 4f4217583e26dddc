# A transaction of mid-sized commands ran wholly on the event loop

**Found by** an independent tester of commands (a model).

**How it showed.** 250 `SADD`s of 4,000 members in one `MULTI` stopped a worker for 1.5 s. Other partitions got `CLUSTERDOWN`, and the `EXEC` got `UNKNOWN`.

**Cause.** The number of commands and the size of each were bounded, but not their sum. The same went for scripts' steps, and for long strings.

**Fix.** A job adds up its commands' sizes, replies and changes, and moves to another thread once they pass what one command may take. Its scripts share the steps of four.

**Test.** `TestATransactionLeavesTheEventLoopByTheSumOfItsCommands`.

**Cost,** not measured: such a transaction is begun twice. Other partitions' reads waited at most 40 ms in the same case.
