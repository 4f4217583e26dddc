# A transaction of 100 SETBITs was refused as too large

**Found by** an independent tester of commands (a model), who compared with Valkey.

**How it showed.** 100 `SETBIT`s of rising bits in a 1.25 MB bitmap, or 3,500 `SETRANGE`s of a 10 KB string, got "the changes would be larger than 32 MiB".

**Cause.** A write to a short string, or well past a string's end, logs the whole string. That suits one command, and not thousands in one record.

**Fix.** Once a Tx has logged 1 MiB, its small writes to a string are overwrites, [after the first](batch-of-appends-stopped-a-consumer.md). The zeros that they add without logging them are bounded by 32 MiB, so a small record still cannot fill a replica.
Merging a key's puts was rejected, since it would rewrite changes that lie between other keys'.

**Tests.** `TestManySmallWritesToAStringFitInOneRecord`, `TestZerosThatAreNotLoggedAreBounded`.

**Cost.** A consumer that accepts `overwrite` may get one for a short string, in a large transaction.
