# A half-closed client lost a popped element, or its last replies

**Found by** an independent tester of the gateway's fixes (a model).

**How it showed.** A client that shut its sending side just after `BLPOP` lost a third of its jobs. One that paused in reading a long pipeline's replies lost up to 40% of them.

**Cause.** A pop in flight was given up at the end of the input. And the time for which the gateway had waited for the client to read counted as the client's own wait, so it seemed to have given up.

**Fix.** Such a pop loses its commands, so that no further sending takes an element, but its reply is awaited and written. A client with unread replies has not given up. On a closing connection a pop waits for a timeout and 5 s, and then gets `UNKNOWN`: it had hung open for good if its password had been removed.

**Test.** `TestAPopInFlightIsAnsweredThoughItsClientHasShutItsSocket`, `TestAHalfClosedClientThatPausesInReadingGetsEveryReply` and `TestADrainGivesUpOnAPopThatCannotBeAnswered`.

**Cost.** None.
