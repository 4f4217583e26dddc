# An import dropped a stream's `IDMP` ids in silence

**Found by** its author (a model), and listed as a known issue.

**How it showed.** A Redis 8 stream arrived without the ids by which Redis drops a producer's repeats. The import exited with 0, and `--verify` agreed.

**Cause.** Baton has no `IDMP`, and the reader of payloads passed over the ids.

**Fix.** Such a stream is a value that Baton cannot hold, as one with entries that `XNACK` has released. The import names it and exits with 1, `--verify` lists it, and `RESTORE` refuses it. Once `XCFGSET` has cleared the ids, a running import brings the stream.

Bringing the entries without the ids, with an error, was the other choice. But an imported key is whole or absent, and a seal and `--verify` know no third state.

**Test.** `TestImportNamesAStreamWhoseIdsForDroppingRepeatsItCannotBring`, with Redis 8.8.

**Cost.** An operator must clear the ids, or the stream stays behind.
