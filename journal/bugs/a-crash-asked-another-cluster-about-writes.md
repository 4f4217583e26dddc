# After a crash, a gateway could ask another cluster about its writes

**Found by** an independent tester of the gateway (a model), by reading.

**How it showed.** One of a supervised gateway's `--nodes` had passed to another cluster with the same users, and answered first. That cluster knew none of the crashed gateway's writes, so it skipped them. The next gateway then ran afresh those that had run already.

**Cause.** The links check each node's cluster, but the inquiry has connections of its own.

**Fix.** It asks for the node's identity first, and takes answers only from the cluster that the crashed gateway served.

**Test.** `TestAnInquiryTakesNoAnswerFromAnotherCluster`, with two fake nodes. It was not shown on real processes.

**Cost.** One more round trip for each node that is asked.
