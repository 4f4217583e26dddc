# A hidden crash put a pipeline's reads out of order

**Found by** a recorded storm of real processes, in which counters were read in pipelines while supervised gateways were killed.

**How it showed.** `MGET a b`, with the keys in two slots, gave a newer `a` than the `GET a` behind it on the same connection.

**Cause.** A trail logs each reply as it comes, but that of a read across slots only once it has all its parts. So the trail could have the later reply and lack the earlier. The next gateway ran the `MGET` again, and repeated the old reply to the `GET`.

**Fix.** Once such a read runs again, so do the reads behind it. None of their replies can have been sent, and no write starts behind it. To log each part would also work, but would cost every such read more while nothing crashes. That fix [was wrong](a-replay-ran-commands-again.md), and has been replaced.

**Test.** `TestAReadSeesNoLessThanOneOfSeveralSlotsBeforeItAfterAHiddenCrash`.
