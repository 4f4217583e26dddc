# A database that a promotion lost stayed in clients' caches

**Found by** two independent testers, of caching and of other systems' reports (models).

**How it showed.** A database was first used after the standby's mark. After the promotion its keys were gone, and clients that had cached them heard nothing.

**Cause.** The gateway takes a database that is in no map for empty, and vouches for its watches by itself. It did so even if a node had vouched for them before.

**Fix.** A feed remembers that a node vouched for it. If the map then lacks its database, its watchers are told that they have missed something. Subscribers stay: there is no message to miss until the database is used again, and its node then tells them of the loss. Closing them at once would also close those of a gateway whose map is merely old.

**Test.** `TestAPromotionInvalidatesADatabaseThatItLoses`.

**Cost.** None.
