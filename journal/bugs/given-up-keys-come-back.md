# Keys that `baton recover` gave up come back

**Found by** an independent tester of recovery (a model). It is open, and no fix has been tried.

**How it shows.** Two of three nodes go back to disks from before some databases were used, and `recover` runs without the third. That returns. After `FLUSHALL`, two of seven databases begin with their old keys.

**Cause,** by reading. The node keeps its copies of databases that the map takes for unused, and a flush passes over those. A database's first epoch may then open on such a copy.
A fix would drop them once the new line has had its recovery, or open a first epoch empty.

**Test.** `e2e/known/given_up_keys_come_back.py`.
