# A lagging import deleted keys after its source's flush, and said that it had not

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** An import was behind by some `RPOPLPUSH`es that span slots, and the source was flushed. It stopped "before deleting anything", but Baton had lost all 200 lists.

**Cause.** Such a command's keys are copied from the source as it is by then. They were gone, so they were deleted before the stream came to the flush.

**Fix.** A copy first looks at the source's count of flushes. If that has changed, copying waits until the stream has caught up with that moment, which stops the import if the flush concerns it. Deletions wait for a second look, after the keys have been read.
Putting off only the deletions would still have replaced a key that the application had made anew.

**Test.** `TestImportCopiesNothingFromBeyondAFlush`.

**Cost.** One more round trip to the source for each 256 copied keys. Not measured.
