# A loop over a small hash took gigabytes

**Found by** an independent tester of commands and scripts (a model).

**How it showed.** A script of 500,000 `HINCRBY`s on a hash of 3 KiB took a node with a limit of 256 MiB to 1,775 MiB. Other clients got `OOM`. Under a cap the active died, and a gateway's resend killed the next.

**Cause.** Each write to a packed collection makes a new one of up to 4 KiB, and undo kept every version. Only the 20 bytes that it logs were metered.

**Fix.** One step undoes all of a key's versions, so a Tx keeps none for a packed collection that it made itself. Such a version is freed when its command ends, not at once, since a command may pass a value's own bytes back to a write.
Writing over it in place was rejected for that reason. A Tx of under 64 steps is left as it was. [A second fix](one-write-passed-the-memory-limit.md) meters what a Tx does hold.

**Tests.** `TestALongTxKeepsFewVersionsOfAPackedHash`, and `TestLongTxsAgainstModel` for undo.

**Cost,** not measured: a map lookup for each write of a long Tx. The same script peaks at 135 MiB.
