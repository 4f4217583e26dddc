# A busy node took its own delay for a client's pause

**Found by** `TestASweepDoesNotOvertakeARedirectedWriteAtTheNewActive`, once other fixes had shifted its schedule.

**How it showed.** A write was redirected although the next command of its pipeline had been sent 16 ms after it. A node waits 20 ms for one.

**Cause.** It went by its loop's last poll to say that no input had come, and among 600 connections that poll was old.

**Fix.** Once the wait is over, it asks the kernel.

**Test.** That test.

**Cost.** One more read before a redirect or refusal that has waited.
