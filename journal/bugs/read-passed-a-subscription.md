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

**What is left.** Nothing orders two gateways, or a node's own connections. `TestKnownIssueAReadPassesASubscriptionOnAnotherGateway` shows the first. And until a gateway has held one such read, one can pass a subscription that is still in its socket (`TestKnownIssueAGatewaysFirstReadPassesASubscriptionThatIsUnreadInItsSocket`). To rule that out, every read would have to poll, at the cost above. To end the slowdown after a time would bring that window back each time. Neither was built.

**Second fix.** A read also passed a subscription that had over 16 KiB of others ahead of it. While a subscriber's run of changes goes on past what has been read, its user's reads of such keys now wait for the rest to be listed. `TestAReadFollowsASubscriptionThatHasManyAheadOfIt` guards it. A mass subscription can hold those reads for up to a timeout.
