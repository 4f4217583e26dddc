# The spare room's list kept bytes that damage had put in it

**Found by** the simulator: seed 7000843 of `cluster` at 4746e125. A fault copied the journal over `spare-list`, and deleted values stayed there past `history-age`.

**Cause.** The list is overwritten in place, and only as far as it is long.

**Fix.** After a start or a scrub, the first write of each list file also zeroes the rest, if that holds anything.

**Test.** `TestAListKeepsNothingThatDamageHasPutInIt`.

**Cost.** A start and a scrub read 1.5 MiB more.
