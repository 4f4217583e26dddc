# The checker raised three false alarms on full disks

**Found by** the simulator's family `transactions`: seed 112 at 4d081afc, and seeds 500252 and 500126 at e4f9a9eb. The servers were right in all three. 5d72774e, which was undone for the first, had only changed the schedule.

**`P1 streamed`.** A read that has no room to log an expiry [is answered all the same](one-full-disk-stopped-reads.md#the-key-that-is-due). One hid a field that was due. A later change expired that field and another, and the checker took it for one step. It now makes a step for each deadline.

**`P6 expiry`.** After such reads, a sweep logged keys before fields, and the checker demanded that reads had seen that order. It now also tries each run of expiries in the order of their deadlines.

**`P8 prompt`.** A full disk refused a pop, and an outage began before the gateway knew that nothing was popped. P8 allows that wait, but the checker forbade it before an `UNAVAILABLE`. It now allows it if a disk was full, under the conditions of any other late pop.

**The first patches excused too much,** as a second reader found:

- They split and sorted expiries in every record. Now a disk must have been full, and fields with one deadline still go together.
- Sorting put a late delivery before an early one, so a read could see a key after a consumer had its expiry. Each step now takes the earliest delivery of those behind it.

A third reader found that a disk which had been full at any earlier time still excused every later expiry. It must now have been full since the last write to that group of keys. Seed 500252 still passes.

The first patches also left one false alarm, which a written case showed: the check of a connection's order placed such a read at its expiry's sequence.

**Tests.** `TestReadsOnAFullDiskSeeExpiriesInTheOrderOfTheirDeadlines`, and four cases of `TestGatewayRules`.

**Cost.** None. No schedule changes.
