# `DBSIZE` and `INFO` counted other users' keys

**Found by** a reading of the manual (by a model).

**How it showed.** A user with a prefix and no keys got 2,501 from `DBSIZE`. `INFO keyspace` gave it every database's counts, and gave a user with `databases=1` those of database 0.

**Cause.** Both took the size of the store's table.

**Fix.** For a user with prefixes, `DBSIZE` reads the names a thousand at a time, as `KEYS` does. `INFO` reaches no partition, so it leaves out each database in which the user may not see every key. `RANDOMKEY` was refused already, and there is no `CLUSTER COUNTKEYSINSLOT`.
A count kept for each prefix would slow every write, and a reload would have to make it anew.

**Tests.** `TestALimitedUserCountsOnlyItsOwnKeys`, `TestInfoCountsNoKeysThatItsUserMayNotSee`.

**Cost.** Such a user's `DBSIZE` takes time in proportion to all the keys. In a database above 0 it holds the database meanwhile, and claims as much of the allowance as `KEYS`. That was not timed. In database 0 it is no longer one partition's count at one moment. A node of v0.4.0 still counts all.

The status [still has the totals](limit-limited-users-share-a-cluster.md).
