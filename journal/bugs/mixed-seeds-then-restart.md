# A client that had seen mixed seeds joined the stranger when its own nodes restarted

**Found by** an independent tester of the gateway's fixes (a model).

**How it showed.** A gateway rightly refused three seeds of its cluster and one of another. When the three restarted, it went over to the fourth, and writes landed there.

**Cause.** A seed's silence erased what it had said, so the rest seemed to agree.

**Fix.** Once seeds have disagreed, a cluster must have most of them.

**Test.** `TestSeedsThatHaveDisagreedNeedAMajority`.

**Cost.** With one seed of each, the list must be corrected.
