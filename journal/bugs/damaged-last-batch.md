# Damage to the journal's last batch passes for a torn write

**Found by** a reading of the journal (by a model), and then shown on the real program.

**How it showed.** A node with the only copy was killed just after a write, and a bit of that write was flipped. It started with the old value, and logged nothing. With three copies the write survived.

**Cause.** A batch is known to have been whole only once a later one follows it.

**No fix is possible** without a second sync before each reply: a crash in the middle of the write and later damage leave the same bytes. Marking every torn tail as damage would make each power cut cost all copies of a partition at once. The node logs a warning when it drops a batch whose header is whole.

**Test.** `TestTornTailIsToldFromDamage` requires that such a batch is reported, and no other.
