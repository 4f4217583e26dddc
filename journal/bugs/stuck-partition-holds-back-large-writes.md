# A partition that is out holds back its neighbours' large writes

**Found by** an independent reader of the role machine (a model). It is open: `e2e/known/stuck_partition_holds_back_large_writes.py`.

**How it shows.** A partition logs 45 MiB of large values just as it loses its only replica, and there is no controller to give it another. A large write to a healthy partition of the same small node waits 4 s, and is refused. Without those values it takes 0.3 s. Nothing is lost.

**Cause.** `roomForLarge` goes by the node's total of large records in memory, and unsaved ones cannot be dropped.

**Left to try.** Let one large write through at a time while all the records that are held belong to partitions that are out. It has not been built. It must be measured on a node of 512 MiB, which has little memory to spare.
