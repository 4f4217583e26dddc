# With one slow node and one dead, partitions stayed down

**Found by** an independent tester of roles and recovery (a model).

**How it showed.** Of three nodes one was slow and one was killed. The slow one was admitted again, yet no partition served. Of five nodes one had a hung disk and one was killed. Their partitions waited a minute beside three healthy nodes.

**Cause.** A set shrank only to its fit members, and only if those were enough. A slow member is not fit, so the dead one stayed, and stayed required.
And a partition that was short of copies counted the fill of the hung node as one that would end, so it asked for no spare.

**Fix.** Members that are only slow make up the least number. A node that is kept out is still filled when a partition is short, but a spare is filled beside it.

**Test.** `TestHealingPolicy`.

**Cost.** Such a partition may fill one copy more than it needs. Not measured.
