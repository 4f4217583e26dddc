# redis-py gave up outages that it used to outlast

**Found by** an independent tester of clients (a model). It was never released.

**How it showed.** An `INCR` failed after 0.4 s of an outage, and a transaction at once. At 70cda98 they tried for a second.

**Cause.** It [gets `TRYAGAIN` for `CLUSTERDOWN`](clients-resent-whole-pipelines.md), after which it pauses less, and never resends a transaction.

**Fix.** Transactions get the real error. Other commands are refused after a pause of 50 ms, so that its 16 tries last 1.2 s.

**Test.** This fix and its tests gave way to [forwarding](../forwarding.md) in a6090809. The nearest now is `TestAnOutageGivesNoErrorThatClientsResend`.

**Cost.** It resends a pipeline's refused commands one by one, so in a long outage a pipeline takes 1.2 s for each of them to fail.
