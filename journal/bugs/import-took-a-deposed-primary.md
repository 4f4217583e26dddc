# An import took a deposed primary for its shard

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A Valkey primary was cut off from its cluster, but not from the import. Its replica took over and confirmed 100 sales, and then missed one survey. `import --until now` exited with 0 and none of the sales. An import that had followed the failover went back to the old primary, and ended for good.

**Cause.** A survey compared epochs only among the nodes that had just answered. It ignored what the other shards said, and what it had seen before.

**Fix.** Surveys keep each node's latest claim to slots, from whoever tells it. A primary is passed over while a silent node has a later claim to one of its slots. The way back, `--verify` and `--seal` use the same survey.

**Test.** `TestASurveyTakesNoDeposedPrimaryWhileItsSuccessorIsSilent`.

**Cost.** If an operator gives a dead node's slots to another without raising its epoch, a running tool waits until it is restarted.
