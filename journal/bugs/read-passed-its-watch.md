# A read passed the `WATCH` before it

**Found by** an independent tester (a model).

**How it showed.** Buyers pipelined `WATCH version` and `GET stock`, in two partitions, and then wrote both. With no fault, 2,595 commits counted 2,593.

**Cause.** A watch was ordered only within its partition. Another transaction could commit after the read and before the watch began. A node did the same with a local read behind a `WATCH` that it had forwarded.

**Fix.** Nothing else starts on a connection while its `WATCH` is unanswered, on a gateway or a node.

**Test.** `TestAReadDoesNotPassTheWatchBeforeIt` and `TestAReadOnANodeDoesNotPassAForwardedWatch`.

**Cost.** One more round trip to a node for each `WATCH` that has commands pipelined behind it.

**The first form** also held a `WATCH` behind a `WATCH`, so in an outage forty of them took 36 s, as an independent tester (a model) showed. They now start together. And a wait that follows straight on a timeout no longer begins another: each further step of such a pipeline gets a tenth of one. `TestPipelinedWatchesDoNotTakeOneTimeoutAfterAnother` guards both.
