# While subscribers were handed over, their partition's feed stood still

**Found by** an independent tester of the gateway (a model).

**How it showed.** A gateway 5 ms from its nodes handed over 12,000 subscribers, which took 5 s. A new `SUBSCRIBE` to a channel with the same home timed out meanwhile, and its connection was closed. At 80 ms, messages were up to 4.6 s late.

**Cause.** Each arrival sent the feed back under a new tag, and answers under older tags are dropped. Arrivals came faster than answers, so none counted.

**Fix.** Newcomers wait for the answer that the feed awaits, and it then goes back once for all of them.

**Tests.** `TestAFeedGoesOnWhileSubscribersKeepArriving`. `TestASubscriberThatMovesOnBeforeItsFeedGoesBackMissesNothing` covers one that moves again while it waits.

**Cost.** A subscriber that has moved may wait one more round trip for its messages. Going back asks for a lease, which an idle node must renew.
