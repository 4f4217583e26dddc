# The way back deleted keys in Redis that Baton never had

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** On a cluster that had ever been restored, a new way back with `--from now` emptied Redis and resent the keys, and a stream that the import had left out was gone. A second cutover under the old name replayed the deletions of `import --replace`.

**Cause.** A new name on such a cluster is told to roll back, and any rollback deleted all of a partition's keys. A name kept its positions although Redis had been imported again.

**Fix.** See [the ledger](../way-back-ledger.md). A rollback deletes nothing in a partition that Redis has never been equal to. Keys that Baton cannot hold are never deleted, and others of its own that Redis had at the start make the way back stop instead. A name or position file that has positions is refused by a Redis that does not list it.

**Test.** This fix and its tests gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackNeedsASealOrAnEmptyRedis`.

**Cost.** Up to 3 s at the first start. Deleting asks for each key's type and size. Neither was measured.
