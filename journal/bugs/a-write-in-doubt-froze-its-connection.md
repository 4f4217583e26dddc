# A write in doubt froze its shared connection

**Cause.** A command on the partitions of a write in doubt [must wait for its outcome](../many-links.md#a-bare-write-in-doubt), if either of the two spans partitions. It waited in the connection's input, so everything behind it waited too, even for partitions that neither had.
Each such command took a whole timeout, for as long as the outage lasted. The rule for [a partition that stays out](../credit.md#a-partition-that-stays-out) was never asked.

**Fix.** It is refused at once if more input is behind it, and one of those partitions has been silent for a timeout. A lone caller still waits, and is served when the outage ends.
Counting its timeouts towards that rule was tried first. They come one after another, so the connection stood still for four of them.

**Test.** In `TestACommandBehindAWriteInDoubtHoldsUpNoSharedConnection` a `PING` took 1.75 s, and now takes under 20 ms.

**What is left.** Commands on the write's own healthy partitions still get `UNAVAILABLE`.
