# `PUBLISH` counts a subscriber that does not hear yet

**Found by** an independent tester of the clients (a model). It is still open: `TestKnownIssueASubscriberIsCountedBeforeItHears`.

**How it shows.** With no fault, a `PUBLISH` that raced a subscription gave 1 and was never heard, in 2 to 9 of 500 rounds.

**Cause.** Nodes count a subscriber as soon as they are told its topic. Its gateway drops its messages until every source has answered, since some were acknowledged before the subscription began.

**Not tried,** for want of time. A node could say at which record it began to count, and the gateway could keep the messages from there until it has answered.
