# `PUBLISH` miscounted subscribers during a gateway's handover

**Found by** a reading of the journal (by a model).

**How it showed.** On four nodes of v0.4.0 with 200 subscribers, 100 of 7,314 counts were wrong over eight handovers. Nearly all were too low, though the messages were heard.

**Cause.** The old gateway took a subscriber out of its count, and the new one put it into its own. A node heard of those at different times, and in either order.

**Fix.** The subscriber takes a ticket along, and both gateways show it with their new counts. A node makes up the difference until it has heard from both. The old gateway stays until the nodes have read its part.
To keep the old count until the new one is told would have been simpler, but it only turns the low counts into high ones.

**Tests.** `TestASubscriberIsCountedOnceThroughAHandover` and `TestASubscriberThatNeverArrivesIsNotCountedForLong`. The run on real processes now has no wrong count in 7,326.

**Cost.** `LISTEN.TO` has more words, which go only to a node that offers to take them. Beside a node or gateway of v0.4.0, about 100 counts of that run are wrong, as before. A subscriber that hangs up during its move can be counted for 3 s. A frozen node delays the old gateway's exit by half a second.

**What is left** is a link that breaks. The node cannot tell that from a gateway's death, so [some count must be wrong](counts-low-after-failover.md).
