# Open transactions kept dropped scripts outside every limit

**Found by** an independent tester of clients (a model). Each of 100 connections queued an `EVALSHA` of a different script of 240 KB, and left its `MULTI` open. A gateway sized for 256 MiB took 371 to 382.

**Cause.** A request keeps its scripts, in case a node lacks one. Once the cache had dropped them they counted nowhere, and each had its compiled code.

**Fix.** A gateway runs no script, so it compiles one only to check it, and keeps the source. An open transaction's different sources count as its connection's buffers. The tester's script then took 159 to 172 MiB, in three runs.

**Tests.** `TestAGatewayKeepsOnlyTheSourceOfAScript` and `TestAnOpenTransactionsScriptsCountAsItsMemory`. Each failed without its part. `TestACacheKeepsToItsMemoryWhateverItsScriptsCompileTo` now makes a cache of the same size that does keep code, as a node's does.

**Cost.** A script that several open transactions name counts for each.

**What it leaves.** A request that has been sent keeps its sources uncounted until it is answered.
