# The way back corrupted a HyperLogLog

**Found by** an independent tester of moving in (a model).

**How it showed.** With `hll-sparse-max-bytes 10000`, `PFCOUNT` gave `INVALIDOBJ` in Redis after a way back that exited with 0.

**Cause.** The seal compares registers, so a counter may be sparse in Redis and dense in Baton. The way back patched the one with the bytes of the other.

**Fix.** No string that Redis has as a HyperLogLog is patched: it is copied whole. The step that voided its cached count is gone.

**Test.** `TestTheWayBackPatchesNoHyperLogLog`.

**Cost.** 12 KiB and a few round trips for each dense counter that a batch changes. Not measured.
