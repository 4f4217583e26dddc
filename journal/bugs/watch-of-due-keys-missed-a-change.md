# A `WATCH` of many keys that were due missed the next change

**Found by** an independent tester of the core (a model), by reading. It was reproduced in the simulator.

**How it showed.** A `WATCH` named a live key, and others that were due and held over 32 MiB. A `FLUSHALL` then went unseen, and `EXEC` ran. Without the flush, `EXEC` failed as too large. So it did when those keys fell due after the `WATCH`, where it should give null.

**Cause.** An expiry is logged with its value. A watch began after the record that was to hold its keys' expiries, even if that was never logged, and so passed over whichever record took its place. A read across partitions watched its keys in the same way, and a full disk can leave its expiries unlogged.

**Fix.** A watch begins at the end of the log. `WATCH` first logs the expiries, in records that fit. `EXEC` stops at the first watched key that is due.

**Tests.** `TestAWatchOfManyDueKeysSeesTheNextRecord`, `TestKeysThatWereDueBeforeAWatchHaveNotChanged` and `TestManyWatchedKeysThatFallDueGiveNull`.

**Cost.** A read across partitions that meets a due key looks once more. One `WATCH` logs at most four records, which hold 64 MiB or more of keys; expiries beyond those count as changes, so `EXEC` gives null.
