# Recalling one transaction's strings had no deadline, and outlived its client

**Found by** a reading of the journal (by a model). It is what [one-read-took-minutes.md](one-read-took-minutes.md) left.

**How it showed.** On a slow disk, one `CHANGES.READ` lasted as long as the search, and the connection's other streams waited. A consumer that gave up and asked again started another search beside it.

**Cause.** The search ran inside the batch, and a connection does not notice its client's end while a batch is made.

**Fix.** A batch stops a search after a second. It is begun again as a job of its own, which wakes the stream when it ends, and stops when the stream closes (`feed/long_search.go`). `READ`s are answered meanwhile.

**Tests.** `TestAReadIsAnsweredWhileALongSearchGoesOn`, `TestALongSearchEndsWithItsStream`.

**Cost.** The first second of such a search is wasted. A node runs one at a time, and keeps its result for up to a minute if the consumer is silent. Other streams that need one meanwhile waste a second at each try.
