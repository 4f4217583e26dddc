# An import lost a hash's field that was written again after a `COPY`

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Valkey's clock was 2 s ahead. A hash was copied just after a field's deadline, and the copy got that field anew by `HINCRBY`. The import exited with 0, and 19 of 20 such hashes lacked the field.

**Cause.** Valkey's `COPY` leaves out a due field, and tells no replica. Baton's copy still had it, so `HINCRBY` kept its deadline. The import's probes look only for what has expired early in Baton.

**Fix.** A `COPY` of a hash that may have such deadlines is not repeated. Its keys are copied whole from the source.

**Test.** `TestImportCopiesNoFieldThatIsDueOnTheSource`.

**Cost.** The source dumps both hashes for each such `COPY`.
