# A stream ended with `trimmed`, although every change after its position was there

**Found by** the simulator, in seed 1007 of the family `gateway`, under the rule `P1 trim`.

**How it showed.** A stream opened at change 9 and had not read yet. The active found a damaged history file, and fetched changes 6 and later from a copy that had trimmed the rest. The first read gave `trimmed`. Opening again at 9 worked, so nothing was missed.

**Cause.** A stream from a position starts at the first record of the piece that holds it, and skips ahead. That record was gone, and the check went by the record and not by the position.

**Fix.** Such a stream finds its position again if that is still within the history. Streams that start at the end do not, since they also carry messages, which have no sequence.

**Test.** `TestAStreamOutlivesTheLossOfRecordsBeforeItsPosition`.

**Cost.** None.
