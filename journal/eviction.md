# Eviction

## The problem

A cache in database 1 filled the nodes, and 100 of 100 seat holds in database 0 then got `OOM`. A limit on the database stopped that, but left the cache refusing its own writes. So users kept Valkey beside Baton.

## What was built

**An eviction is a record of its own,** with the op `evict`, like an expiry. Replicas, archives, watches and clients' caches then need no new rule. Consumers that do not accept the op get a `delete`.
We did not put evictions in the record of the write that needs them: a script's or transaction's changes would then include strangers, and an aborted one would bring them back.

**Where a key's last use is kept.** Only the first of these was built.

| Place | Why, or why not |
|---|---|
| Four bytes beside each slot, in a block that only caches have | Exact, counted in the limit, and read in order by the search. Database 0 pays one test for each lookup. |
| In the entry's header | Entries are shared with snapshots and undo, and all keys would grow. |
| A table indexed by hash, with no keys | It needs no hooks, but a fifth of the keys would share a cell, and `OBJECT IDLETIME` would be wrong. |
| A Go map | Outside the limit, at five times the memory. |

**Choosing.** A cursor goes round the table, takes whole segments until it has 256 candidates, and evicts at most the worst sixteenth. It touches no entry but those that go. Valkey samples five keys for each eviction.

**Memory is freed late.** An evicted, replaced or deleted value stays until its record is saved, and for as long as a snapshot needs it. Going by the store's size would evict again for the same bytes, so both amounts are subtracted.

**A lowered limit does not stop writes.** A write evicts only down to where the cache last stood. The expirer takes it the rest of the way.

**Yielding to other writes.** A node's shortage reaches the actives of its partitions by heartbeat, so evicting only when a node is full would refuse some writes first. Instead a cache's active keeps a reserve free on each of its nodes, and looks again every 100 ms. The plan leaves a cache's memory out when it places other copies. [Fills and the plan go by the same reserve](bugs/caches-harmed-the-data-beside-them.md).
Making writes wait at a full node while it has a cache would close the gap that remains, a burst that fills the reserve in about 0.3 s. That needs a new kind of shortage between nodes, and was not tried.

## Wrong guesses

- **That the active's reserve would do for its replicas.** With a limit of 1 GiB beside one of 8 MiB, the cache was emptied. Each node now sends its own.
- **That a replica's room shows evictions at once.** A replica applies records in runs, or after a second, and a thousand evictions are one record. The active took the same deficit five times, evicted everything, and the replica still filled. A cache's replicas now apply each record when it is saved.

## Figures

One machine, shared with other work. Through a gateway, 200,000 keys of 1,000 bytes were read at Zipf 0.99, a hundred at a time, and set on a miss. Each server's limit held a tenth of them. The last 400,000 of 600,000 reads were counted, in one run.

| Policy | Valkey 9.1: keys; hit ratio | Baton | Ratio |
|---|--:|--:|--:|
| `allkeys-lru` | 19,820; 0.720 | 19,869; 0.738 | 1.03 |
| `allkeys-lfu` | 19,806; 0.768 | 19,919; 0.772 | 1.01 |

Valkey's clock has whole seconds, which counts against it in a run of under a minute.

`valkey-benchmark -c 16 -P 16 -d 200 -t set` on new keys, with everything on four shared cores, gave these thousands a second in turn. The target for the ratio is 0.7.

| Not evicting | Evicting | Ratio |
|--:|--:|--:|
| 65 | 65 | 1.00 |
| 80 | 71 | 0.89 |
| 77 | 63 | 0.81 |

## A second look

A tester read the change and used it on four real nodes. That found two bugs: [a new active refused writes](bugs/new-cache-active-refused-writes.md), and [overwrites evicted other keys](bugs/overwrites-emptied-a-cache.md). Over 30 moves under load, the first gave 15 `OOM` in 62,911 writes, and none in 60,154 once fixed.

With both fixed, 16 clients checked each read through eight kills and freezes and changes of policy. None of 43,018 commands failed or read a stale value. Each node in turn, a snapshot and a restored archive had the same number of keys, and v0.4.1's consumer got deletes. Large values and hashes, fields' deadlines, blocked reads, `FLUSHDB`, a stalled consumer, a rebuild onto filled nodes and tracked keys behaved as documented. A standby's cache was only read.

## What is left

No family of the simulator has a cache: scripted tests cover a failover and full nodes.
