# A zone that limped kept its roles

**Found by** a run on sixty machines, and picked up in a reading of the journal (by a model).

**How it showed.** A zone's nodes were stopped for 150 ms in every 200, and writes waited for them for as long as that lasted. In the simulator, 22 of 60 runs on 3 to 12 nodes still had copies in that zone after the first second.

**Cause.** A peer was compared with the median of the others, and a zone holds about half of a node's peers. The controller also ignored slowness in over a third of the nodes, which one zone of 4 or 7 nodes is.

**Fix.** A peer that reports pauses or slow syncs of its own is compared with the peers in other zones. One zone of three or more may be slow, whatever its size. A zone whose network is slow is judged as before, since it may only be far away.

All 60 runs then lost the zone within a second. On seven real processes, the slowest write of each second after the second fell from 67–142 ms to 4–31, in one run each. Neither run had errors, which the sixty machines' heavy load did.

**Test.** `TestAZoneThatLimpsLosesItsRoles`.

**Cost.** While a zone limps, its partitions have two copies.
