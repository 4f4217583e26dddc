# An entry of 4,000 fields ended the way back

**Found by** an independent tester of moving in (a model).

**How it showed.** A transaction had such an `XADD` between two counts. The way back ended for good, with only the first count changed in Redis.

**Cause.** Each entry was one command of a script, and Lua unpacks under 8,000 values.

**Fix.** A change with a wide entry has its key copied, and a stream that has one is written by `RESTORE`. If it also has a string that [earlier servers crash on](payload-of-a-stream-crashed-redis.md), the way back to such a server stops with an error before it writes, and goes on once either entry is deleted. That case was not run.

**Test.** `TestTheWayBackCarriesAnEntryOfThousandsOfFields`.

**Cost.** The whole stream is sent for each batch that gives it a wide entry.
