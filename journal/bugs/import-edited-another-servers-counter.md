# An import repeated an edit on other bytes of a HyperLogLog

**Found by** an independent tester of moving in (a model), as a seal that was refused once.

**How it showed.** After `PFADD` and then `SETRANGE`, `APPEND` or a command on bits, the two sides differed.

**Cause.** A repeated `PFADD` gives the same registers, but may give other bytes.

**Fix.** Such a command is not repeated on a key that has been counted into. The key is copied.

**Test.** `TestImportRepeatsNoEditOfAHyperLogLogsBytes`.

**Cost.** Those copies.
