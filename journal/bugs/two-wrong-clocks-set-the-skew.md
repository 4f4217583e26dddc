# Two wrong clocks of nine set the whole cluster's time

**Found by** an independent tester of the core (a model).

**How it showed.** The controller shared partitions with just two nodes, whose clocks jumped an hour ahead. `TIME` followed them everywhere, and 100 of 100 holds that were given as dates ended at once. Status was healthy. v0.5.0 has it too.

**Cause.** The controller corrected the skew by the median of the wall clocks that it heard, which can be three in a cluster of any size.

**Fix.** It needs most of the nodes that are up to agree, or 16 in a cluster of over 31. If it hears too few, it first watches more, which are spread over the map.

**Test.** `TestAFewWrongClocksBesideTheControllerSetNoSkew`, which made a skew of an hour before.

**Cost.** A true correction takes a few more heartbeats. The controller then hears up to 30 nodes until the next map.

**Limit.** In a cluster of over 31 nodes, the median is that of a sample.

## The same mistake at a power cut

The same tester rebooted nine machines, three of them with clocks a day ahead. In 3 of 7 tries, 38 to 131 of 300 holds had expired. A node started its clock from the first five that it heard, of which three could be the wrong ones.

It now waits until five agree, or it has heard all, but still for only a second. So wrong clocks can still win if the right ones boot later than that. `TestThreeWrongClocksOfNineEndNoHoldAtAPowerCut` failed before.
