# A read passed a subscription on a node

**Found by** a reading of the journal (by a model).

**How it showed.** On a lone node of v0.4.0, a client sent `SET` and `SUBSCRIBE`, and then read the channel's name on another connection. It never heard 15 of 1,559 results that were published after that read.

**Cause.** Only gateways had [the rule](read-passed-a-subscription.md) that a read waits for earlier subscriptions to its name.

**Fix.** Nodes have the same rule, from the same code. Every node lists the subscriptions that it has read. Only the node of a cluster of one also polls its workers before each read, which covers those that are still in their sockets. In a larger cluster no client can count on its connections' sharing a node, and nothing can order two nodes.

**Tests.** `TestAReadOnANodeFollowsAnEarlierSubscription` and `TestAReadOnALoneNodeFollowsASubscriptionThatIsUnreadInItsSocket`. The run on a real process now misses none of 1,081.

**Cost.** Direct reads of a lone node wait for its slowest worker, now [only once something may publish](../one-machine.md#the-poll). These are thousands of `GET`s a second from `valkey-benchmark`, with two workers on three cores of a busy machine: the median and range of three runs each, in turn.

| Connections | v0.4.0 | After |
|---|---|---|
| 1 | 14.9 (13.3 to 14.9) | 7.2 (6.8 to 7.5) |
| 64 | 76 (70 to 86) | 64 (64 to 81) |
