# A standby's rebuild counted on evictions

**Found by** an independent tester of the operator's tools (a model). Two equal regions had two caches, each filling 70% of three nodes. One node of the standby died. Its copy was rebuilt beside the other cache, which took that node to 140% of its limit. Every append was then refused, so the mark of all databases stopped for good.

**Cause.** The plan counts a cache's memory as free, and since [a recent fix](caches-harmed-the-data-beside-them.md) even for another cache. But an eviction is a record, and a standby writes none. v0.5.0 made the same mistake for copies that are no caches.

**Fix.** Only a primary's caches yield (`control/controller/memory.go`). The tester's script then held, with every node at 70%.

**Test.** `TestOnlyAPrimaryCountsOnItsCachesToMakeRoom`, which failed without the fix.

**Cost.** On a standby a lost copy is rebuilt only where it fits within 90% of a node, caches included. Otherwise it stays short until a node is added.
