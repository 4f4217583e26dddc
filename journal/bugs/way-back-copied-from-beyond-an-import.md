# A lagging way back deleted the last copy of a renamed key

**Found by** an independent tester of moving in (a model).

**How it showed.** A hash of 40 MiB was renamed, and `import --replace` emptied Baton. The way back left Valkey with neither name.

**Cause.** It copied the new name as it was by then, and deleted the old, before its stream came to the sign of the import.

**Fix.** Before a copy is used, a second consumer reads the stream up to it, and keeps nothing. Holding the changes back instead would take memory without bound. Copies are also written before the other scripts of their batch.

**Test.** `TestTheWayBackCopiesNothingFromBeyondAnImport`.

**Cost.** Changes that lie before a copy are read twice. Not measured.
