# A blocking pop that had taken nothing waited out a whole outage

**Found by** a reading of the checker (by a model), which had been made to excuse any late pop outside a calm.

**How it showed.** A pop found an element that was kept for an earlier waiter. Then its partition went out. It got no reply until the partition was back, however short its timeout.

**Cause.** At its timeout the gateway sent the pop itself, on the word of that old answer. A pop that has been sent is never given up.

**Fix.** The gateway asks again with a wait, which it can give up, and pops only on a fresh answer.

The simulator later showed a pop that had been called, and was still queued when other requests timed out. It was then sent into an outage that the gateway knew of. Such a pop now goes back to waiting.

**What stays.** A pop that comes within a timeout of an outage's start can still be sent into it, since a node calls a waiter without a lease, and the gateway knows of the outage only when a request times out (`baton-sim --family gateway --from 501013 --count 1` at 29face74). It gets its element when the partition is back. The gateway could pop only once its wait has been answered. But that answer waits for the sync of the pop before it, so a busy queue would serve one pop for each sync, and it was not built.

**The checker** (`check/latepop.go`) lets a pop be late only around a fault, only if its gateway was not refusing that partition's writes already when it was sent, or when the pop before it ended, only if its key may have had an element, and only until another call shows that its partition is back. Only its client may end the wait, and the calls behind it are timed from its reply. A gateway that has been stopping for its timeout and 5 s may answer it `UNKNOWN`, since a drain is bounded: the rule had forbidden that, which failed 3 seeds of 900.

**Test.** `TestAPopThatWasNeverCalledDoesNotWaitOutAnOutage`, `TestAPopIsNotSentIntoAKnownOutage`, and the cases of `TestGatewayRules`.

**Cost.** One more round trip for a pop that times out without having seen its keys empty.
