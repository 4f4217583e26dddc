# Two past pauses hid a slow node

**Found by** an independent tester of the controller (a model). It came of [the lag](../lag.md).

**How it showed.** After two pauses of 0.9 s on all nodes, a disk with syncs of 600 ms was found in 3.3 s, and `MSET`s got `UNKNOWN`. It had been found in 0.6 s.

**Cause.** Long stalls of other nodes counted as what is usual, for seconds after they had ended.

**Fix.** They count only among over 16 voters, while the last round trips show a lag. The tester's script then found the disk in 0.5 to 0.6 s with 18 nodes.

**Test.** A case of `TestWhoIsSlow`, which failed before. It covers a cluster with no lag. That the lag ends with the pauses was shown only by the script.

**Cost.** None was measured.
