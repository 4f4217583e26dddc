# Direct `SCAN`, `KEYS` and `FLUSHALL` missed keys

**Found by** independent testers of direct clients, of stock clients, of clients' records and of long runs, and a reading of the journal (all models).

**How it showed.** With no error, and with `OK` from `FLUSHALL`:

- when the client had the map of a handover before the new active did;
- when a new node had an old one's address, or two nodes swapped addresses;
- when a restarted node had been the active more than eight actives ago;
- when the node had not yet heard of a database's first use, also through a gateway;
- for a client in a database above 0, whose map names one node;
- for node-redis, if a node stopped before its turn. That client takes each next node from its latest map.

**Cause.** A node covered the partitions that it knew it had given up, by node id. Each case is a way of not knowing.

**Fix.** The rule is turned round: a node passes over a partition only if it is sure that it may. It must have seen the partition keep one other active for the last 30 minutes, or since the cluster began (`front/sweep/tenures.go`). And it must first have caught up with the controller's map (`currency.go`). Otherwise it covers the partition, or fails. `FLUSHALL` always fails then, since it cannot cover a database that it does not know of, and a gateway's has partition 0's active make the same check. node-redis's scan fails if a node loses its slots during it, since the walk may be past them (`walks.go`). Its cursor [bears a mark](two-scans-shared-a-cursor.md) for that.

[A map over 30 minutes old](sweeps-by-an-old-map.md) and [a sum of `DBSIZE`](limit-dbsize-during-a-move.md) have their own entries.

**Test.** `TestASweepWaitsForAMapThatItsClientMayHave`, `TestANewNodeSweepsWhatItsAddressMayHaveHad`, `TestAScanByTheLatestMapMissesNothing`, `TestFlushAllEmptiesADatabaseThatItsNodeHasNotHeardOf` and `TestFlushAllFromAnotherDatabaseEmptiesDatabaseZero`.

**Cost.** One round trip to the controller for each `KEYS`, `FLUSHALL` and first page, and for each page of node-redis. For 30 minutes, every node repeats the keys of a partition that moved, and a node that started repeats nearly all. After a rolling restart, a scan of N nodes so does N times the work. `FLUSHALL` fails while there is no controller. None of it was measured, and a gateway's scans are not affected.
