# The ledger broke some ways back that had worked

**Found by** an independent tester of the round's fixes (a model).

**How it showed.** After the upgrade, one with a prefix pushed list elements twice, and the second of two into one Redis was refused. So was a name that another database had used.

**Cause.** Markers got the prefixes in their names, and the old ones were not read. Only an empty list of ways was taken for an older release's. A name was looked for in all databases.

**Fix.** The old markers are copied. The ledger remembers that it began in a Redis of an older release. A status says in which databases a name has positions.

**Test.** This fix and its tests gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackNeedsASealOrAnEmptyRedis`.

**Cost.** In such a Redis, a used name that the ledger does not list is taken on trust.

A later tester found that of two ways back with position files and different databases, only the first inherited its markers: they share an id. A way counts as known only in its own databases.

That tester also started the new program before stopping the old one. The old one went on past the markers that had been copied, and its changes were applied twice. So nothing is copied: a way that takes over keeps the old names.
Of two such ways in one database, which 70cda98 never kept apart, the later starts with no markers.
