# A direct `FLUSHALL` or `SCAN` by a map over 30 minutes old missed keys

**Found by** a reading of the journal (by a model).

**How it showed.** A partition moved, and 31 minutes later a client with the old map sent `FLUSHALL` to its old active alone. That said `OK`, and the keys stayed.

**Cause.** A node covered only the partitions whose active may have changed in the last 30 minutes.

**Fix.** `FLUSHALL` and `FLUSHDB` cover every partition whose active may ever have changed, since emptying one twice does no harm.

`SCAN` and `KEYS` keep the 30 minutes, and no fix is possible for them. A request does not show which map its client has: that may have come from any node, on another connection. So the old active gets the same bytes from a client that will ask the new one, and from one that will not. To cover the partition always is to give the first kind its keys from several nodes for ever, and to fail is to fail all scans for ever.
The 30 minutes after a restart show what the first would be like: a tester's scan of six nodes returned each key six times, and took 6.3 s in place of 0.3. Clients with the recommended settings refresh their map twice a second, and a gateway's scans have no such limit.

**Test.** `TestAScanOutlastsTheTimeForWhichOthersRepeatKeys`. `e2e/known/scan_by_an_old_map.py` shows what stays, in a build with a shorter limit.

**Cost.** One node's `FLUSHALL` may empty the whole cluster, and fails if any of those partitions is down.
