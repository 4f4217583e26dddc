# A write that started late behind a young script got `UNKNOWN`

**Found by** an independent tester of the core (a model).

**How it showed.** Scripts of 1.5 s followed each other in a partition. With no fault, 4 to 12 of 400 clients that pipelined `GET` and `INCR` got `UNKNOWN`.

**Cause.** The read waited for one script, so the write started with as little as 180 ms left. Its node kept it until the next script was 400 ms old.

**Tried, and undone.** A node handed back any request that had waited 100 ms for another command, however young that was. The write was then refused. But tests such as `TestAWriteThatRanBeforeALongScriptGetsItsReplyMeanwhile` failed, since commands that are served today got `UNAVAILABLE Overloaded`.

**Fix.** Under [the one rule for deadlines](../deadlines.md), a read that its node keeps and then answers costs the write behind it no time. If the node has handed requests back for a slow command within the last timeout, a write with under a third left is refused unsent.

**Test.** `TestAWriteBehindALongScriptIsNotLeftInDoubtByTheNext` got `UNKNOWN` in both cases before.

**Still open.** A write that starts late behind an outage, and meets another client's young script, gets `UNKNOWN`. Nothing warns the gateway of that script, and [to refuse every late write](../deadlines.md) would fail pipelines in outages that must be hidden.
