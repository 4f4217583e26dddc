# Reads across partitions filled the disks, and left a key unreadable

**Found by** an independent tester of transactions across partitions (a model).

**How it showed.** With `hold-history` at its limit, 3,000 `SUNION`s filled three disks and journals. `DEL` then got `UNAVAILABLE`, and so did reads of the key that was on loan.

**Cause.** Each logged a loan, its whole reply and a return, in the room that is kept for deletes. With that gone, a return waited for room while its keys stayed locked.

**Fix.** A read has no number and takes no loan. Its lenders watch the keys that they read, and confirm after the home has run it that none has changed. If one partition's have, that becomes the home. After two more failures it borrows the keys, but not in the room for deletes, and its reply is still not logged. A return of up to 4 KiB may use the journal's last quarter.

**Test.** `TestReadsAcrossPartitionsNeedNoRoomInAJournal`, `TestALoanEndsThoughItsLendersJournalIsFull`, `TestRandomHistoriesOfTransactionsWithSweepsFlushesAndShortLives`.

**Cost.** Nodes have two more messages, and `ONCE.ACROSS` takes the number 0. An older node refuses those, and the read then goes the old way, as does one under `WATCH`. Nothing that is stored changes.
