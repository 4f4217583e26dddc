# Two hung disks of five passed for an overload

**Found by** an independent tester of the core (a model). Up to 14 of 32 partitions took no write for as long as the disks hung, beside three healthy nodes.

**Cause.** When over a third of the nodes seem slow, none counts as slow. So the controller dropped one hung member, kept the other, and counted on the first to be refilled.

**Fix.** A node whose slow disk has stalled a partition stays slow, as long as such nodes are under half. With only that, partitions were still out for 12 s, since a node that is in no set stalls none. So a partition that is short of copies also counts on no node that seems slow.

**Test.** "unless they hang" and the next row of `TestRolePolicy`.

**Cost.** In an overload that stalls partitions for 2 s, under half of the nodes can lose their roles, where none did.
