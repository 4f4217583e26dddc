# One LREM or BITFIELD on a long key killed two nodes

**Found by** an independent tester of commands (a model), and run for `BITFIELD` by another.

**How it showed.** With a key of 60,000 bytes, `LREM` of 50,000 scattered elements, or a `BITFIELD` of 30,000 fields, took gigabytes. The active died, and a gateway's resend killed the next.
With an ordinary key, `LREM` of 500,000 was refused as too large.

**Cause.** Each run or field was a change of its own, which logs the key and copies it for undo. The record's size was checked only after the command.

**Fix.** `BITFIELD` counts the keys when it chooses between overwrites and one put. If `LREM`'s splices might not fit, each also spans the gaps that take less to put back than a new splice would. It stops once the record is too large.
One put of what stays was rejected: it does not fit when a long list loses a little.

**Test.** `TestALongKeyIsNotLoggedForEachPartOfACommand`.

**Cost.** A consumer sees such an `LREM` as patches that remove and insert. A `BITFIELD` of many fields is a put a little sooner.
