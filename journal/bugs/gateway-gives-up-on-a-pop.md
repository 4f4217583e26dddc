# A gateway gave up on a pop that had taken its element

**Found by** an independent tester of the gateway (a model).

**How it showed.** A worker looped on `BRPOP jobs 2` through an outage of 4.5 s. It got `UNKNOWN`, and the job was gone.

**Cause.** The pop's write was given up at its own timeout plus the gateway's. Its reply came later, with the element, and was dropped.

**Fix.** A pop that has been sent waits for as long as its client is connected. And none is sent at its timeout to a partition that has not answered its wait: that one gets `UNAVAILABLE`, having taken nothing.

**Test.** `TestAPopThatHasBeenSentOutlastsAnyOutage` and `TestAPopIsNotSentToAPartitionThatHasNotAnswered`. The checker's `P8 prompt` demanded an answer by both timeouts, which only the loss could give. It lets such a pop be late outside a calm, and instead forbids `UNKNOWN` for any pop unless data was given up. The commands pipelined behind such a pop wait with it, as `databases` seed 9600058 showed.

**Cost.** In an outage, a pop that was in flight is answered only when the partition is back.
