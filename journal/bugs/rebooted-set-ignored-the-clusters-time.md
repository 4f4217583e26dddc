# Three nodes that rebooted together took the time from each other

**Found by** an independent tester of the core (a model).

**How it showed.** The three holders of a partition rebooted, two with clocks a day ahead, while the other nodes ran on. A fresh hold of an hour had expired. With clocks a day behind, the partition stayed out until they were set. The default placement makes such a trio among nine nodes in three zones.

**Cause.** Three wall clocks were enough to start the steady clock from. Those came from nodes that share partitions, so nobody asked the nodes that still had the time.

**Fix.** A node first asks others, until it has heard from a majority of the cluster, or from nine, or a second has passed. One that waits for the controller to correct the skew keeps asking too.

**Test.** `TestASetThatRebootsWithWrongClocksTakesTheClustersTime`. Without the fix, 11 of 80 seeds failed with clocks ahead. None did with clocks behind, so only the finder's script has shown that half. Both of its scripts then ran for 500 s without the fault, and were stopped before their last round.

**Cost.** After a stop of all nodes, a cluster of six or more needs a few more heartbeats before it serves. In a cluster of over 17, the nine may all have restarted too.
