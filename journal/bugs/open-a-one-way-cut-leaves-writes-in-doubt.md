# Open: a one-way cut between zones leaves writes in doubt

**Found by** an independent tester of the controller (a model). The code before [the lag](../lag.md) has it too.

**How it shows.** A firewall drops what one zone sends on the connections that it dials to another, or what comes to the controller's port. Partitions stop for 2.1 to 3 s, and a default gateway gives 15 to 46 `UNKNOWN`s, with 9 to 126 nodes. A cut in both directions costs 0.3 s.

**Cause.** Not traced, and no fix has been tried.

**Test.** `e2e/known/scale/one_way_cut_leaves_writes_in_doubt.py`, which is expected to fail.
