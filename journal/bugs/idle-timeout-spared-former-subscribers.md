# A node's `idle-timeout` never closed a connection that had once subscribed

**Found by** an independent tester of clients (a model).

**How it showed.** After `SUBSCRIBE` and `UNSUBSCRIBE`, a silent connection was still open at three times the timeout. A gateway closed it.

**Cause.** The session asked whether it had a mailbox, which outlasts its subscriptions.

**Fix.** It asks whether it subscribes or listens now, as the limit on unread replies does.

**Test.** `TestTheIdleTimeoutSparesASubscriberOnlyWhileItIsOne`.

**Cost.** None.
