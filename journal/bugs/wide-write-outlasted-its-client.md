# A write over many slots could wait many timeouts

**Found by** a reading of the manual (by a model).

**How it showed.** With answers that took 0.9 s, an `MSET` of 8,000 keys was answered after 5.4 s. A client on default options gives up sooner, and may send it again.

**Cause.** A gateway runs 1,024 slots at a time, and began the timeout anew whenever one more started.

**Fix.** A write's time limit is put off only by the time that it spends running, which is the gaps of under a quarter of a timeout between answers. Its waits share one timeout. A read's is begun anew, since it is harmless to repeat.
Answers that trickled in could still stretch either past what P8 allows, so both are capped at one timeout for each 1,024 slots.

**Tests.** `TestTheOutagesOfAWideWriteShareOneTimeout`, `TestAWideReadGetsOneTimeoutForEach1024Slots`.

**Cost.** On a cluster that slow, such a write gets `UNKNOWN` where it might have ended.
