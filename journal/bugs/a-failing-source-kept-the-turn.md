# A source that kept failing kept the turn

**Symptom.** A node had a dozen refills from a source that was up, and whose connections for them failed. Its refill from a sound source never began. A review found it, before any release had turns.

**Cause.** A failed fill waits 50 ms before the next, and still counted as flowing meanwhile. The source's four fillers thus held all four turns, and each took the next as it gave up the last. The rule for a stopped inflow needs 250 ms, so it never applied.

**Fix.** Every such wait gives up the turn first. `TestASourceThatKeepsFailingHoldsUpNoOtherRefill` shows it.

**Left.** Turns have no line. A source that always fails late, while its data flows, can still take one after another.
