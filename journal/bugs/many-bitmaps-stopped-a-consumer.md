# One write to each of many bitmaps stopped a default consumer

**Found by** an independent tester of a node's connections (a model).

**How it showed.** One transaction set a bit in each of 30,000 bitmaps of 600 bytes. `baton follow` got no reply within 5 s, began again, and had nothing after 40 s.

**Cause.** A consumer that does not accept `overwrite` is given each whole string. The node worked each out by its own search of the log, which read the whole record every time.

**Fix.** A record's strings are worked out together, in one pass backwards from the present. Those that had been replaced since were still sought one at a time, until [a later fix](one-read-took-minutes.md).

The first version also sought the strings that the record itself puts. Another independent tester (a model) found a backlog of such transactions read 600 times more slowly, so those are left out.

**Tests.** `TestADefaultConsumerCatchesUpWithBitmapsThatTheirTransactionsCreate`, and `TestADefaultConsumerGetsPastOneWriteToEachOfManyBitmaps`, which timed out after 3 minutes and now takes 4 s.

**Cost.** The partition waits while up to 32 MiB of such strings are copied. Not measured.
