# A node with too small a disk was given copies, and most writes were refused

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A node with 480 MiB of disk joined three large ones that held 40 MB. It got 12 of 16 partitions, and their writes got `OOM`. A restore did the same to one node of four.

**Cause.** Nodes do not report copies that are tiny beside their own memory and disk, and a copy of no known size fitted anywhere. A restore's first plan looked only at memory.

**Fix.** A node that reports no room at all is given no new copy, whatever its size. A restore's plan keeps within the disks, if it can do so within the nodes' memory. It takes a snapshot to be as large as its keys in memory.

**Tests.** `TestADiskWithNoRoomIsGivenNoCopyHoweverSmall`, `TestPackKeepsWithinTheDisksIfItCan`.

**Cost and limits.** An empty node with under one and a half journals of room gets no copies even of an empty cluster. One that [holds copies already](returning-node-dropped-its-copies.md) is treated differently. The first plans of `baton init` and of a new database still look at no disk.
