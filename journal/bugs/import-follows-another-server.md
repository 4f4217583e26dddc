# A live import went over to a detached replica, or to a stranger

**Found by** independent testers of the code and of earlier leads (models).

**How it showed.** If the primary was silent for 2 s, the import took a detached replica, or an unrelated server at a retired replica's address, for its successor. It replaced Baton's keys with that server's, and could exit with 0.

**Cause.** The survey kept every address that had ever been named, and believed whoever said `master` there. The way back shared it.

**Fix.** A survey keeps to the Redis that it first found. In a cluster that goes by node ids. Elsewhere it goes by replication ids, and a fork that was seen beside the primary succeeds it only by becoming its primary. A stranger's address is forgotten. Each connection also checks that it has reached the process that the survey saw. A replica that is detached just as its primary falls silent cannot be told from a failover; the import then stops if that would lose writes.

**Test.** `TestImportTakesNoOtherServerForItsSource` and `TestImportFollowsAPlannedFailover`.

**Cost.** One more round trip for each connection. After a failover by hand in which the old primary is shut down without being made a replica, the import must be run again.
