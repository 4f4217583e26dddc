# A gateway closed a fast subscriber as too slow

**Found by** an independent tester of the gateway (a model).

**How it showed.** After a pause of its gateway, with 60 MB of messages to catch up on, a subscriber that only emptied its socket was closed.

**Cause.** In each round the links could bring 256 KiB or more, and a subscriber could take 32 KiB, so its mailbox filled whatever it did.

**Fix.** A round writes the mailbox out until the socket is full.

**Test.** `TestASubscriberThatKeepsUpOutlastsABacklog`.

**Cost.** None.
