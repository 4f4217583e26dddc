# A stuck connection to a node that was not watched was kept

**Found by** the simulator, as `databases` seed 9100046 at e9b0231f.

**How it showed.** A node had been cut off for 6.7 s. Three seconds after that healed, its upstream was cut off. It then got no map for 3 s, so its partitions were out for longer than a gateway hides.

**Cause.** A connection whose packets are lost was replaced only if its peer was watched. The controller's to this node waited for TCP's next resend, with every Raft message and map. Heartbeats went back on the node's own connection, so it kept the controller as its upstream. A real kernel ends such a connection after 1.5 s, which the simulator does not model, so there the wait is shorter.

**Fix.** Every stuck control connection is replaced.

**Test.** `TestAVoterThatNobodyWatchesHearsTheControllerSoonAfterALongCut`.

**Cost.** One system call at each heartbeat for each open connection to a node that is not watched.
