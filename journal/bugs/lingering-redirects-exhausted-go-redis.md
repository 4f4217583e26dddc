# After quick moves, go-redis ran out of redirects

**Found by** a run of the tests. It was never released.

**How it showed.** `TestAClusterClientUsesADatabaseWithoutAGateway` failed with `MOVED` in 7 of 48 runs.

**Cause.** A `MOVED` lingers for 500 ms on its connection, even if the partition has come to that node. After a few quick moves a new command was sent round the old holders, and go-redis follows only three redirects.

**Fix.** A `MOVED` does not linger for go-redis.

**Test.** That one, unchanged.

**Cost.** The late part of a go-redis pipeline can overtake at a move, as at 70cda98.
