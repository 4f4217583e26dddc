# Keys that `baton recover` gave up came back

**Found by** an independent tester of recovery (a model).

**How it showed.** Two of three nodes went back to disks from before some databases were used, and `recover` ran without the third. That returned. After `FLUSHALL`, two of seven databases began with their old keys.

**Cause.** The node kept its copies of databases that the map took for unused, and a flush passes over those. A database's first epoch could then open on such a copy.

**Fix.** The command that ends a line's wait for its recovery marks each database that is still unused as given up, with the line's first epoch. A copy whose log ends before that epoch is void: it loses any role, opens no epoch, answers no recovery, and is removed.
Until that command, every copy is kept and can be recovered. The mark is in the map, and not inferred from an unused entry, because a node may first hear of the line after the database has been used again.

**Test.** `TestKeysThatARecoveryGaveUpDoNotComeBack`, with a node that restarts and one that was only paused.

**Cost.** The map has one more optional field for each database. Not measured.
