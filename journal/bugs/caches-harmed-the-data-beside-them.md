# Caches gave database 0 `OOM`, and their lost copies were never rebuilt

**Found by** an independent tester of caches (a model), on real nodes. These were three finds. The plan, fills and eviction each had their own idea of a node's room.

| What happened | Cause | Before | After |
|---|---|---|---|
| Steady writes to database 0, beside 3.5 million one-byte keys | Evictions for a node's room kept to expiry's share of time for 10 s. | 5,835 and 6,793 of 15,000 writes refused | None, in three runs |
| A node died beside a full cache | The plan counted the cache as free, and fills did not wait for it. | 97 of 1,212 writes refused; 1,073 of 1,024 MiB used | None of 1,466; 961 MiB |
| A full cache lost a copy, with an equal node empty | It grows to 128 MiB from the limit, and copies were placed up to 90%. | Two copies | Three |
| The same, with another cache on each other node | No cache yielded to a cache. | Two copies, and one after a second failure | Three each time |

**Fix.** `storage/eviction/room.go` has the one account: caches keep a reserve free, and new copies may take half of it.

- A cache that is in a node's reserve goes to an expirer of its own, which the scheduler does not pace.
- A fill that has taken its half waits while the node's caches lose keys. It goes on once they are empty, or have lost none for a second, since a cache that is out may be waiting for this very fill. Keys are counted and not bytes, because a snapshot keeps evicted values.
- The plan gives a node a cache up to that same half. If the row would else be short, the caches that the node serves count as free.
- A cache that has a snapshot file is sent from memory where it can be, since the file may be from when it was larger. This part came from reading, and has no test.

**Tests.** `TestEvictionsForANodesRoomWaitForNoShareOfTime`, `TestAFillWaitsForACacheToMakeRoom`, `TestAFullCacheIsRebuiltOnAnEqualNode` and `TestACacheTakesAnothersRoomOnlyAsItsLastResort`. Each failed without the fix.

**Cost.** Evictions take time from clients while a node is short. With three nodes, a gateway and the client on four cores, the writer that aimed at 25 MB a second reached 15 in two runs. Before, it sent 25, and 39% were refused. A rebuild beside a cache is no faster than its evictions. A displaced cache may be left with no room.

**What is left.**

- Writes that outrun one core's evictions are still refused. To make them wait needs a new kind of shortage between nodes.
