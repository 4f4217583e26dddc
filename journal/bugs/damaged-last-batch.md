# Damage to the journal's last batch passes for a torn write

**Found by** a reading of the journal (by a model), and then shown on the real program.

**How it showed.** A node with the only copy was killed just after a write, and a bit of that write was flipped. It started with the old value, and logged nothing. With three copies the write survived.

**Cause.** A batch was known to have been whole only once a later one followed it, which on a quiet node takes up to two seconds.

**Fix, in part** (`journal/torn.go`). A disk writes a sector of 512 bytes whole or not at all. A sector that holds the batch's checksum, or that of a whole item, was written. So a bad item that lies only in such sectors was not torn, and the copies that the batch names are marked: they are checked against their peers, or wait for an operator if there are none. That covers the items of a batch of up to 512 bytes, and most small items of a larger one. A header that lies in one sector cannot be torn either, so damage to it is told too, if a whole item follows. In random batches of up to 12 items of under 512 bytes, it told 86% of flipped bits, and took none of 20,000 torn batches for damaged.

**What cannot be told.**

- A sector that went back to its old bytes, or to zeros. A crash before those bytes were written leaves the same disk. Only a second sync before each reply would tell them apart, and that doubles every write's wait.
- Damage to the header's length or seed, which are needed to find any item. It could be told, but not whose records it hit, and on a quiet node the last batch is an empty one whose loss costs nothing.
- Damage inside a value that fills a sector of its own. The sector could be an old one. A stamp in each sector would tell, but that is a new format, and a copy of every byte on the write path.

A first version took the whole journal for lost. An independent tester (a model) showed that a lone node then lost the last write of every partition.

Marking every torn tail as damage would make each power cut cost all copies of a partition at once. Mending a single flipped bit from the checksum was rejected too: a torn item of 1 MB would pass for such a flip once in 500 times, and be replayed with wrong bytes. Nor can such a flip only raise the alarm: under a steady load an old sector can differ from the new one by one bit. The node logs a warning when it drops a batch whose header is whole.

**Tests.** `TestDamageToASmallLastBatchIsNoTornWrite`, `TestDamageToASmallLastBatchCastsDoubtOnEveryPartitionInIt`, `TestNoMixOfOldAndNewSectorsPassesForDamage`, `TestADamagedLastBatchCastsDoubtOnlyOnItsOwnPartitions`, `TestTornTailIsToldFromDamage`. `e2e/known/damaged_last_batch.py` shows what is left.
