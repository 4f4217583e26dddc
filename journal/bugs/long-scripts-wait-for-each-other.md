# Long scripts on many partitions make each other wait

**Found by** a reading of the journal (by a model), and then shown on real processes. It is not fixed.

**How it shows.** Through a gateway, 32 scripts of 0.26 s arrive at once for 32 partitions of a node with one worker. Eight are answered. The other 24 get `UNKNOWN` at the gateway's timeout, and reads of their partitions get `UNAVAILABLE`. No answer is wrong.

**Cause.** They need 8 s of processor time, and the node gives long commands two threads, so that heartbeats and short commands always find a core. A script that waits for a thread does not hold its partition's keys, and a node's own clients pass it.
But a gateway's requests for one partition are run and answered in order, whichever of its clients sent them, so its reads wait behind it.

**Why it stays.** No order of running fits that work into 1.8 s, and more threads would bring back the needless failovers that the [scheduler](../scheduler.md) was made to end.
The reads could pass only if the node knew that they follow no write of their own connection, and if a gateway took answers out of order. Resending rests on that order, so this was judged too large a risk, and was not tried.

**What was tried.** A trial build refused a gateway's long write once it had waited a second for a thread. With 64 scripts at once (`e2e/known/reads_wait_behind_long_scripts.py`), no read failed, where 62 of 64 had. But 62 scripts were refused.
A node does not know a gateway's timeout, so it would refuse them even for a gateway that waits long enough for all. It was not kept.

More workers or a longer `--timeout` avoid it.
