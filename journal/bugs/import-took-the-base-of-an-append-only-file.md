# An import took the base of an append-only file for all of the data

**Found by** an independent tester of moving in (a model).

**How it showed.** `baton import appendonlydir/*.rdb` exited with 0 without the writes of the incremental file.

**Cause.** The base is a sound snapshot, and the import passed over its property `aof-base`.

**Fix.** It is refused, as an append-only file in one piece already was.

**Test.** `TestImportRefusesTheBaseOfAnAppendOnlyFile`.

**Cost.** Whoever wants just the base must load it into a server and `SAVE`.
