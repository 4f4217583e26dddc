# A node at a new address waited 20 s for witnesses that had lost power

**Found by** the simulator: `databases` seed 12000417 at ee2b1f8f broke `P8 cause`.

**How it showed.** Six nodes moved, and four then lost power for a moment. The other two took their addresses 20 s later, and their partitions were out until then.

**Cause.** Each witness first calls the old address, which takes 2.5 s if that is silent. A machine that loses power meanwhile closes no connection. The asker had nothing to send on it, and put no second question to a node while one was open.

**Fix.** Until it has its address, a node asks again after 3 s. The first question stays open, since a slow name server may need the 20 s.

**Test.** `TestAMovedNodeAsksAgainWhenItsWitnessesFallSilent`. The seed now settles in 2 s.

**Cost.** One more connection every 3 s to a witness that is that slow.
