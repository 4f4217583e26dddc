# Busy writers of large values starved a node's other connections

**Found by** an independent tester of fixes (a model).

**How it showed.** While 30 clients each set 1 MB again and again, seven of them and every newcomer's `SET` of 300 KB got no reply until the others stopped.

**Cause.** After a large request, a socket gave the next one as large a buffer at once, without asking the allowance. Those connections kept their pool overdrawn even while they waited, and an overdrawn pool serves its largest holder first.

**Fix.** A socket whose owner tells it what to expect does not guess. It goes to the granted size in one step, so a waiting connection holds nothing and the line moves in order.

**Test.** `TestAnOwnerThatForetellsMessagesGetsNoBufferUnasked`.

**Cost,** not measured: one more small read for each large request.
