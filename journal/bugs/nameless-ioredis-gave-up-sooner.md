# A nameless ioredis 6 gave up outages in half the time

**Found by** an independent tester of a node's connections (a model).

**How it showed.** With `disableClientInfo`, a pipeline failed after 0.6 s of an outage that it used to outlast.

**Cause.** Its first `hello` made it pass for go-redis, which gets `ASK` at once. ioredis follows that with no pause, and so used up its 16 tries.

**Fix.** At first it got a pause, and then [the real error](ask-crashed-ioredis.md).

**Test.** This fix and its test gave way to [forwarding](../forwarding.md) in a6090809. The nearest now is `TestAnOutageGivesNoErrorThatClientsResend`.

**Cost.** None.
