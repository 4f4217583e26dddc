# The limit on age went by the node's clock

**Symptom.** A seed of the simulator's `gateway` family (722013) trimmed a change at 1.4 s of a 3 s `history-age`. At least half is promised.

**Cause.** A record has its partition's time, and the keeper compared that with its node's steady clock. A new active carries its predecessor's time on, so that no hold ends early,
and makes up the distance at one part in 200. Until then every trim was off by that distance. So was every trim on a replica whose clock had drifted from its active's.

With an age of 10 s, after two minutes of clocks 4.8% apart, a partition that was 4.6 s behind lost a change after 2.9 s. One that was 4.3 s ahead had deleted values on all disks after 10 s.

**Fix.** Every copy keeps an estimate of its partition's present, and the keeper works in ages: [the design](../history-age.md#whose-clock).

**Tests.** `TestTheLimitOnAgeHoldsHoweverFarAPartitionsTimeHasDrifted`, `TestPartitionsWhoseTimesDifferShareSegmentsUnderALimitOnAge`, `TestThePiecesOfARemovedCopyAreDatedByTheirNeighbours`.
The simulator had allowed the limit to be off by as much as the clocks had come apart. At level 4 it now allows only for their rates, and for pauses that stopped one.
