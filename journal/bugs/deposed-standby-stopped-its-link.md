# A process with `InMemory` stopped reading a node after it was deposed there

**Found by** a rerun of the script for the fraud scorer's partial answers, whose set-up failed now and then on a busy machine.

**How it showed.** Two scorers both answered for eight partitions of one node, for good. The first had not heard that it was deposed, and got no more changes from that node.

**Cause.** Such a process goes on as a standby when it is deposed, so that end queues no event. Its batch still counted as waiting for `Poll`, which had nothing to return and so made no room. After two of them the link read no more, until another node had a change.

**Fix.** A batch takes room only if the queue has events.

**Test.** `TestBatchesThatQueueNothingHoldUpNoLink`.

**Cost.** None.
