# Small writes were taken for a flood

**Found by** an independent review of the design (a model), by reading, at 4f054195.

**How it showed.** A link read a value of 1 MiB twice, and then only small ones. Forty writes that queued behind a pause of 20 ms were handed back with `TRYAGAIN`.

**Cause.** A track judges floods by its last two replies. The short way's replies were not among them if they shared a gate.

**Fix.** Both ways note each reply.

**Test.** `TestSmallWritesAreNotTakenForAFloodAfterLargeReads`.
