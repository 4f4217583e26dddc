# `baton recover` erased a database that an old map did not know

**Found by** the simulator's family `recovery`, and then shown on real processes.

**How it showed.** Two of three nodes went back to disks from before seven databases were first used. After a forced vote the third returned, and `baton recover` kept its copy of database 0. Five of the others came back empty, without a word.

**Cause.** The old map took them for unused, so nobody was asked about them. Their next use created them afresh, and an empty active erased the good copies.

**Fix.** Until a new line's forced recovery, nodes also report their copies of unused databases, and none is created. `baton recover` lists those with the rest, and keeps the best copy. The database's memory limit was in the lost maps, and must be set again.

**Test.** `TestAfterARenewalRecoverKeepsADatabaseThatTheMapDoesNotKnow`. On real processes none of the seven was lost afterwards.

**Cost.** A first use of a database, or a change of its limit, waits until that recovery.
