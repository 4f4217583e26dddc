# One `CHANGES.READ` took minutes, and its retries stopped other consumers

**Found by** an independent tester of the core (a model).

**How it showed.** One transaction set a bit in each of 500 bitmaps, and 300 MB of other writes followed. A default consumer got no answer in 120 s. `baton follow` asked again every 10 s, until all the node's threads for batches were at that work.

**Cause.** Only the search backwards from the present served many strings at once. When that was too far, or the strings had been replaced, each was sought alone, and each search read the same 256 MiB first.

**Fix.** There is one search, for all of a record's strings. Each of its four anchors is tried once for those that are still missing, or again if they did not all fit in 32 MiB. A stretch whose files are over the limit is not read at all.

The first version undid changes even when its pass had stopped at a flush. On a shorter string of the same name that panicked, and a consumer then killed each active in turn. An independent tester of the fix (a model) found it before it was released.

That tester also showed that a consumer which paused for 15 s under 1,500 `SETBIT`s a second on 20,000 bitmaps never caught up, since each record had its own search. A search now also takes the strings of the next records, up to the 2 MiB that a connection keeps.

**Tests.** `TestADefaultConsumerCatchesUpWithSingleWritesToManyBitmaps`, `TestAStringIsRecalledAfterAFlushAndAShorterOneOfItsName`, `TestADefaultConsumerGetsPastManyBitmapsThatHaveSinceBeenReplaced`, and `TestManyStringsAreRecalledInAFewReadings`, which counts the bytes read.

**Cost.** Not measured. A search can read about 1 GiB and a snapshot, so a long one [runs apart from its batch](a-recall-outlived-its-client.md).
