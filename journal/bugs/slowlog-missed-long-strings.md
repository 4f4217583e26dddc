# SLOWLOG could miss a huge GET or SET

**Found by** a reading of the journal (by a model).

**How it showed.** A `GET` or `SET` of many megabytes may hold its worker for over 10 ms, but entered the slow log only if it happened to be sampled.

**Cause.** Reading the clock twice is too dear for every short command, and these two have no estimate of their size that would send them to a thread where all are timed.

**Fix.** A job is also timed if it has an argument of 16 KiB, or from when it first writes such a string into its reply. Giving `GET` a size was rejected, since that would look every key up twice.

**Test.** `TestALongStringIsTimedThoughItIsNotSampled`.

**Cost,** not measured: a pass over each job's argument lengths.
