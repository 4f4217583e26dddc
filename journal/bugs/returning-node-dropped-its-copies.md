# A node with little room deleted the copies that it returned with

**Found by** an independent tester of the operator's tools (a model). It came with [the fix for small disks](small-disks-were-given-copies.md), and was never released.

**How it showed.** Four nodes each had between one and one and a half journals free, and took writes. One was down past `rebuild-after`. On its return it deleted its 12 copies, though nobody else could take them, and the partitions stayed a copy short.

**Cause.** A node with no room was given only copies that it was known to hold, and those were too small to be reported.

**Fix.** A node that holds copies says that it has no room at all only if its disk is at its limit.

**Test.** `TestANodeWithLittleRoomKeepsTheCopiesThatItReturnsWith`.

**Cost.** Such a node can again be given more copies that are too small to be reported, as in earlier releases. One whose disk is at its limit still loses them.
