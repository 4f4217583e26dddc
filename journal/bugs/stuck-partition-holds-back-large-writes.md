# A partition that is out holds back its neighbours' large writes

**Found by** an independent reader of the role machine (a model). It is open: `e2e/known/stuck_partition_holds_back_large_writes.py`.

**How it shows.** A partition logs 45 MiB of large values just as it loses its only replica, and there is no controller to give it another. A large write to a healthy partition of the same small node waits 4 s, and is refused. Without those values it takes 0.3 s. Nothing is lost.

**Cause.** `roomForLarge` goes by the node's total of large records in memory, and unsaved ones cannot be dropped.

**Tried.** A build held back only the partitions that have large records of their own. The case then held, and the node of `fills_of_huge_values_outgrow_a_small_node.py` reached 504 MiB, much as before, in one run. But each partition could then add a record past the budget, so it bounds nothing on a node with hundreds. That risks a node to spare a refusal, and was not kept.

**Left to try.** Let one large write through at a time while all the records that are held belong to partitions that are out. It has not been built. It must be measured on a node of 512 MiB, which has little memory to spare.
