# A blocking pop that had taken nothing waited out a whole outage

**Found by** a reading of the checker (by a model), which had been made to excuse any late pop outside a calm.

**How it showed.** A pop found an element that was kept for an earlier waiter. Then its partition went out. It got no reply until the partition was back, however short its timeout.

**Cause.** At its timeout the gateway sent the pop itself, on the word of that old answer. A pop that has been sent is never given up.

**Fix.** The gateway asks again with a wait, which it can give up, and pops only on a fresh answer.

The simulator later showed a pop that had been called, and was still queued when other requests timed out. It was then sent into an outage that the gateway knew of. Such a pop now goes back to waiting.

A pop that came within a timeout of an outage's start could still be sent into it, since a node that had lost its replicas still called waiters. Now a node calls one only if the partition has answered that link in the last 20 ms, or once a read has confirmed that it serves. So a busy queue pays nothing, and an idle one a round trip to the replicas. Having the gateway ask instead was tried, and added a round trip of its own.

**What stays.** A pop that is on its way when an outage begins, or is called within those 20 ms, waits it out. It may have taken an element, so any earlier answer would lose that or be wrong. These were reasoned through, and only the first was ever built:

| At the timeout, the gateway | What breaks |
|---|---|
| Answers `UNKNOWN` | [The element is lost](gateway-gives-up-on-a-pop.md). |
| Does so, and pushes the element back when it comes | Others see a list grow with no push, or a deleted one return. Consumers get a change that nobody made. |
| Does so, and keeps the element for that connection's next pop | A pool may never pop on that connection again, and Celery exits at the error, so the element is lost. The next pop would also take effect before it was sent. |
| Answers `UNAVAILABLE`, having only reserved the element | The client must get the element before the node hears that it has, or the same doubt moves to that second write. A node that hears nothing cannot tell a delivery from a refusal. It must lose the element, deliver it twice, or lock the key for as long as one gateway is silent. |

A second reader checked this, and it holds: a pop that was saved just before a cut, and one that never arrived, look the same to the gateway.

**The checker** (`check/latepop.go`) lets a pop be late only around a fault, only if its gateway was not refusing that partition's writes already when it was sent, or when the pop before it ended, only if its key may have had an element, and only until another call shows that its partition is back. Only its client may end the wait, and the calls behind it are timed from its reply. A gateway that has been stopping for its timeout and 5 s may answer it `UNKNOWN`, since a drain is bounded: the rule had forbidden that, which failed 3 seeds of 900.

**Test.** `TestAPopThatWasNeverCalledDoesNotWaitOutAnOutage`, `TestAPopIsNotSentIntoAKnownOutage`, `TestAPopIsNotSentToAnActiveThatHasLostItsReplicas`, and the cases of `TestGatewayRules`.

**Cost.** One more round trip for a pop that times out without having seen its keys empty.

**A false alarm.** The checker allows no late pop of a list that was surely empty. It took a transaction across slots for a read, and so missed that one had pushed the very element which the pop returned (transactions seed 143). It now goes by each command.
