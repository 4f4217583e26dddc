# A run of `COPY`s killed the replicas, and escaped a database's limit

**Found by** an independent tester of commands, scripts and the store (a model).

**How it showed.** With a limit of 256 MiB, over 200 copies of an 8 MiB sorted set were acknowledged while the active showed 8 MiB. Both replicas ran out of memory, and after a restart every node died while loading. A database limited to 20 MiB took 208 MiB on its replicas.

**Cause.** The active shared a large collection's trees between the key and its copy, but logged the whole value, which replicas and restarts build in full. Limits are checked on the active. A replica also reports that it is full, but only once it has applied that much, and [nothing bounded what it had yet to apply](replicas-fell-behind-in-applying.md).

**Fix.** `COPY` builds the value on the active too (`Tx.Copy`). `RENAME` still shares, since only one key is left. Counting shared trees twice was not tried: the count would have to follow them as they part.

**Test.** `TestACopyTakesAsMuchMemoryAsItDoesOnAReplica`. In the first case, 38 copies are now accepted and no node dies.

**Cost.** `COPY` of a large collection takes the active as long as it takes a replica, about a microsecond a member by the tester's figures.
