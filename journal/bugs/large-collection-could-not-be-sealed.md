# A collection of over 512 MiB could be neither verified nor sealed

**Found by** an independent tester of moving in (a model).

**How it showed.** A hash of 520 MiB was imported, and `--seal` failed with "the payload would be larger than 512 MiB".

**Cause.** The comparison read each key from Baton with `DUMP`.

**Fix.** It reads such a key in pages.

**Test.** `TestACollectionThatIsTooLargeToDumpIsSealed`, `TestACollectionHasTheSameDigestInPages`.

**Cost.** None.
