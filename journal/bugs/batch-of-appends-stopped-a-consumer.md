# One transaction of small `APPEND`s stopped a consumer

**Found by** an independent tester of clients (a model).

**How it showed.** After a transaction appended to 50,000 short strings, a consumer without `ACCEPT overwrite` had no change after 60 s.

**Cause.** [Past its first MiB](small-writes-to-a-string-were-too-large.md), each was logged as an overwrite. To give that as a put, the node searched the whole record once for each key.

**Fix.** A string's first such write is logged whole again, and only later ones are overwrites. The stream plays those on the put that it has just passed. The consumer then had all after 0.2 s.

**Test.** `TestOneWriteToEachOfManyShortStringsIsLoggedAsPuts`. `TestZerosThatAreNotLoggedAreBounded` makes its strings with `SETBIT`, so that it still reaches the bound.

**Cost.** A transaction that appends once to each of many strings must fit them all in 32 MiB, as in the last release.
