# `FLUSHALL` passed its own connection's first write to a database

**Found by** an independent tester who checked a record of requests (a model).

**How it showed.** Through a gateway, a pipelined `SELECT 3`, `SET k v` and `FLUSHALL` were all answered `OK`, and `k` stayed. It was the first use of that database.

**Cause.** `FLUSHALL` left out the databases that the map did not name yet, even if a write was queued for one.

**Fix.** It also joins such a queue, if that holds any request.

**Test.** `TestFlushAllFollowsTheFirstWriteToADatabase`.

**Cost.** Such a `FLUSHALL` waits until the database has an active. That was not measured.
