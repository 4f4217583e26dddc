# `PUBLISH` counts a subscriber that does not hear yet

**Found by** an independent tester of the clients (a model).

**How it shows.** With no fault, a `PUBLISH` that raced a subscription gave 1 and was never heard, in 2 to 9 of 500 rounds.

**Cause.** Nodes count a subscriber as soon as they are told its topic. Its gateway drops its messages until every source has answered, since some were acknowledged before the subscription began.

An `UNSUBSCRIBE` had the same gap, since the nodes were told only after its answer.

**Fix.** A subscription is counted only while it hears. A `SUBSCRIBE` first waits until its feeds are past all that was acknowledged before it. It then begins to hear, tells the nodes, and waits again. Its mailbox keeps those messages behind the answer, within its usual limit.
An `UNSUBSCRIBE` first has itself taken off the count, with `KEEP` so that the node still pushes the topic, and its wait covers messages that are logged but not saved.

| Other option | Why not |
|---|---|
| Hear from the start, and wait once | A feed that lags would bring messages that were acknowledged before the `SUBSCRIBE`. A new feed starts where the hub's thread finds the log, which can be after a message that counted. |
| A node names the record at which it began to count | It saves a round trip. But a pattern needs a record for each partition, a copy that takes over needs one too, and it would work only at level 5. |

**Cost.** One more round trip for each `SUBSCRIBE` to a new topic, and up to one sync for an `UNSUBSCRIBE` on a busy channel.

**What is left.** A subscriber can hear a message uncounted around a fault, since its link looks like a dead one's. A node cannot know at once that a connection has closed. The manual states both.

**Test.** `TestWhoeverIsCountedHearsTheMessage`.
