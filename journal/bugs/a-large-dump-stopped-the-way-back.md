# A large key's `DUMP` stopped the way back, which then stopped the database

**Found by** an independent tester of the limits of size (a model).

**How it showed.** After the `RENAME` of a hash of 11 million fields, the way back asked for its `DUMP` again and again. Each held the partition, so 10 of 13 reads were refused.

**Cause.** The 6 s in which a node must answer also bounded a `DUMP`, whose time grows with its key. Likewise, the 30 s for Redis's reply included the time to send the request.

**Fix.** A copy is awaited for as long as its node serves new connections. The wait for any reply begins anew whenever the server takes more of the request.

**Test.** `TestACopyIsAwaitedForAsLongAsItsNodeAnswers`.

**Cost.** A node that freezes during a copy is given up after 12 s, and not 6.
