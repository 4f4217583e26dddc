# A standby never caught up after a stall

**Found by** an independent study of why archives and standbys fall behind (a model).

**Symptom.** A standby that kept up with an on-sale was frozen for 15 s, and then fell further behind for as long as the load lasted.

**Cause.** The shipper sent every old mark in turn. For each, nodes gave up to 256 KiB a partition, and the shipper dropped what was past the mark. It read 15 times what it sent.

**Fix.** The shipper keeps what is past a mark for the next, and reads on through later marks until a round has 64 MiB, or a sixteenth of a node's memory. It sends those together, and commits the last.

**Not chosen.** Skipping to a mark by a guess of its records' sizes also caught up. But large values after small ones can then overfill the standby's tail, which costs it its mark. The older rule, to skip up to 4,096 records of any size, had that flaw too, and is gone.

**Test.** `TestAStandbyThatIsBehindGetsEachRecordOnceAndManyMarksAtATime` and `TestCatchingUpKeepsTheMarkWhateverTheRecordsSizes`.

**Cost.** The shipper keeps up to 256 KiB a partition between rounds while it is behind.
