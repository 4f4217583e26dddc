# A source that kept failing kept the turn

**Symptom.** A node had a dozen refills from a source that was up, and whose connections for them failed. Its refill from a sound source never began. A review found it, before any release had turns.

**Cause.** A failed fill waits 50 ms before the next, and still counted as flowing meanwhile. The source's four fillers thus held all four turns, and each took the next as it gave up the last. The rule for a stopped inflow needs 250 ms, so it never applied.

The first fix gave up the turn before that wait. But a source that always failed late, while its data flowed, still took one turn after another, and older history from all sources waited behind its healing for ever.

**Fix.** A partition's inflow does not count if its last one from the same source failed. That replaces the first fix. A line for turns would not have freed the less urgent work.

**Tests.** `TestASourceThatKeepsFailingHoldsUpNoOtherRefill`, and `TestASourceThatKeepsFailingPartwayHoldsUpNoOtherFill`, which had not ended after 20 s.

**Cost.** Up to four repeated fills from each failing source flow beside those that have turns.
