# Celery's `result.get()` could wait for ever

**Found by** `TestSingleServerApplicationsMoveInByTheirURL`, in about one loaded run of 19.

**How it showed.** A caller was stuck after a node's kill. With four Celery programs on busy cores, through 20 kills a run, 7 of 12,322 rounds of three jobs never ended.

**Cause.** Celery sends `SUBSCRIBE` for a result, and then `GET`s the key of that name on another connection, with no wait in between. One server runs those in the order of their arrival.
A gateway ran the `GET` at once, and the `SUBSCRIBE` a round trip or more later. A result that was stored and published in between was neither read nor heard.

Our first guess was that a new active posts mail before its listeners are back. The client's traces showed otherwise: each `SUBSCRIBE` was queued behind the last result's `UNSUBSCRIBE`, and a delay of 8 ms was enough.

**Fix.** A read of a key waits for the subscriptions to that name which its user has already sent to that gateway. The gateway looks ahead in a subscriber's input for those.
That left 2 hangs in 25,539 rounds. In the one that was traced, the `GET` had not waited. A worker need not take its sockets in the order in which their input came, and several workers have no order at all.
So once a read has had to wait, later reads of keys with its length and start first have every worker act on all its input. Then none of 30,497 rounds hung, half of them on a gateway of four workers.

| Other options, not built | Why not |
|---|---|
| A new active holds mail for 50 ms | It does not touch the cause. |
| Every later command waits, or every `PUBLISH` to that channel | One partition's failure would hold up the others. |
| The subscription hears what was logged since it arrived | That needs a place in the log for a time on another machine. An error one way loses the message, and the other way gives one that was acknowledged before. |
| Start a connection's changes side by side | The window would only be shorter. |

**Tests.** `TestAReadOfAChannelsNameFollowsAnEarlierSubscription` and `TestAReadFollowsASubscriptionThatIsUnreadInItsSocket`. Those beside them show what a read does not wait for.

**Cost.** Such a read waits for the subscription, and about a millisecond more. An independent tester (a model) measured two further costs, in two runs each on a busy machine:

- One read that waits slows all keys of its length and first 8 bytes, for as long as the gateway runs. Their `GET`s fell by 10 to 30%.
- Each read of a pipeline waits afresh. 1,000 `GET`s of a key whose channel had subscribers coming and going took 0.1 and 0.7 s, against 3 ms.

**Second fix: one rule for every read.** That filter of names left a hang for a gateway's first such caller, and slowed similar keys for good. A subscriber with a long run of changes also held up all those reads. The filter is gone. No read of keys starts until every worker has acted on the input that reached it first, and a run is listed for 256 KiB. The reads of one round share a poll, and so do all those that a connection has sent so far.
The old poll also took one round for all of a worker's sockets, though a round takes at most 512.

**Tests.** `TestAGatewaysFirstReadFollowsASubscriptionThatIsUnreadInItsSocket`, `TestAMassOfSubscriptionsHoldsUpNoReadOfAnotherName` and `TestAfterInputWaitsForMoreSocketsThanOneRoundTakes`.

**Cost.** Every read waits for the slowest worker. These are thousands of operations a second in `benchmarks versus --cases onsale-followed`, on a quiet machine of 32 cores: the median and range of three runs each, in turn.

| Gateway | Before | After |
|---|---|---|
| 3 workers that share six cores with the nodes, 1,000 connections | 131 (128 to 132) | 102 (91 to 102) |
| 8 workers on cores of their own | 240 (236 to 244) | 223 (218 to 228) |
| The same with 16 connections | 15.8 (15.3 to 16.2) | 13.7 (13.5 to 14.4) |

Reads have since [come to start before their poll ends](../early-reads.md), which wins most of that back.

**What is left.** Nothing orders two gateways, and nothing can. Let gateway A be frozen, while B serves the `GET` and then the result's `SET` and `PUBLISH`. B must answer those, since A may be dead. In one run the caller's `SUBSCRIBE` was sent to A before the `GET`, and is delayed on its way until after the `PUBLISH`. In the other it is sent only after that. All servers see the same in both. So the subscriber either misses the result in the first, or hears an old message in the second, by any length of time. `TestKnownIssueAReadPassesASubscriptionOnAnotherGateway` shows it.

That proof does not cover a caller whose two connections go [straight to one node](read-passed-a-subscription-on-a-node.md).

**Third fix.** An independent tester (a model) showed that a read passed a subscription which was pipelined behind a `SET`, since that was listed only once the `SET` was answered. It is now listed at once (`TestAReadFollowsASubscriptionThatIsBehindAnUnansweredCommand`). So the read also waits for a slow script that is ahead of the subscription, for up to the timeout. Its find of [a new connection](read-passed-a-new-connections-subscription.md) has a page of its own.

**Fourth fix.** The same tester showed it behind a `GET`, which was waiting for its own poll: on v0.4.0, 9 of 1,315 results were never heard. A connection now lists all the subscriptions in its input whenever a command is held, up to one that may block or change the user. A read does not wait for a subscription that is itself waiting for that read. None of 880 was missed then (`TestAReadFollowsASubscriptionThatIsBehindARead`, `TestReadsDoNotWaitForEachOthersLaterSubscriptions`). It costs one search of the held input for the word `subscribe`, which was not measured.
One that arrives during the wait is listed too (`TestAReadFollowsASubscriptionThatArrivesWhileItsConnectionWaits`).

**Fifth fix.** `TestAReadOfAChannelsNameFollowsAnEarlierSubscription` failed when an unrelated change moved one of its short writes. A subscriber whose socket was full for a moment passed for one that had stopped reading. That now takes 250 ms with no progress, for which a read of its channel's name can wait.

**Sixth fix.** A connection in line for an overloaded worker is now read as its input comes, until 16 KiB of that waits (`TestAReadFollowsASubscriptionThatWaitsItsTurn`). Redis keeps no order past that much either. This undoes part of [what helped a surge of single commands](../gateway-overload.md#a-surge-of-single-commands), which had gone from 0.64 to about 0.8 of the capacity with two changes together. The cost has not been measured.
Refusing a subscription that is read late would not help, since its client subscribes again and has missed the result all the same. Holding reads until every such connection has had its turn would delay all light clients.

The same at a handover [has been fixed](a-handover-split-one-server-in-two.md).
