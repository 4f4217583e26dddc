# A user who could not write filled every copy's memory with stored replies

**Found by** an independent tester of access and heavy load (a model).

**How it showed.** A user with only `read` sent 1,200 numbered `ECHO`s of 512 KiB, and never raised its floor. Three nodes limited to 64 MiB held 600 MiB each, through `FLUSHALL` and a restart, and all writes got `OOM`.

**Cause.** Every numbered request's reply is logged and kept until its client's floor passes it. That needed no right, and the limit refuses only commands that add keys.

**Fix.** For a user who cannot write, only the number is logged, and a repeat runs again. Such a user keeps 256 ids on a partition. Refusing it the partitions of other databases would not have done: it could use its own, and a channel's home is in database 0.

Other users can fill memory with keys anyway, but not past the limit. So at a limit, once replies are much of the node's memory, they may not grow (`crowded` in `replica/partition/once.go`). Short of that nothing changes, since deletes and pops must work on a full node.

**Test.** `TestAUserThatCannotWriteStoresNoReplies` and `TestStoredRepliesStopGrowingAtTheMemoryLimit`.

**Cost.** None on a node that is not both full and crowded with replies.
