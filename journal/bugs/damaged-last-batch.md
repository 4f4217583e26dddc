# Damage to the journal's last batch passed for a torn write

**Found by** a reading of the journal (by a model), and then shown on the real program.

**How it showed.** A node with the only copy was killed just after a write, and a bit of that write was flipped. It started with the old value, and logged nothing. With three copies the write survived.

**Cause.** A batch is known to have been whole only once a later one follows it. On a quiet node that took up to two seconds, and the write was acknowledged before.

**Fix** (`Journal.SetAlone`). Where a set can have one member, each batch is followed at once by an empty one, and only then counts as synced. So a batch with no successor was never acknowledged, and dropping it loses nothing. The damage is told, not mended: the partition waits for an operator. A batch waits for room for both, since a checkpoint may be unable to free any while its records are unsaved.

Under load [the next real batch is the witness](../one-machine.md#the-witness).

**Cost.** With one copy, a write waits for two syncs. A prototype's median rose from 0.17 to 0.32 ms for a lone write, and its throughput did not fall. Clusters with `--min-copies` of two or more pay nothing, since a peer has what the batch held.

**What it replaced.** The first fix kept one sync, and reasoned from sectors: one that holds a valid checksum was written, so a bad item inside such sectors was not torn. In 150 lines, that told 86% of flipped bits in small batches, and took none of 20,000 torn ones for damaged. It could not tell a sector that went back to its old bytes, damage to the header's length or seed, or damage inside a value that filled a sector. We had ruled the second sync out for doubling every write's wait, and overlooked that only lone copies need it.

**Rejected.** Marking every torn tail as damage would make each power cut cost all copies of a partition at once. Mending a single flipped bit from the checksum would replay a torn item of 1 MB with wrong bytes once in 500 times.

**Limit.** A disk that loses the witness as well as the batch is an old disk, which no lone node can detect.

**Tests.** `TestDamageToTheLastWriteOfAnOnlyCopyIsTold`, `TestAJournalThatIsAloneNeverTakesASyncedBatchForTorn`, `TestABatchWaitsForRoomForItsWitness`.
