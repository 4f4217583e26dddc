# A connection whose first `SUBSCRIBE` meets an outage is closed unanswered

**Found by** the developer (a model) who [kept renewed subscriptions from going deaf](refused-renewal-left-subscribers-deaf.md), as that fix's cost. **Open.**

**How it shows.** The client sees a lost connection, with no reason. ioredis, and redis-py with retries, subscribe again by themselves. node-redis fails the call with `Socket closed unexpectedly`.

**Cause.** A library's renewal of a lost connection's subscriptions must get no error, and a first `SUBSCRIBE` is the same bytes.

**What was tried.** Two answers were tried on a gateway, which was restarted at the start of an outage of 11 s. Each library had one subscriber from before, and one that came during it.

| The gateway | Subscribers that heard the next message | Errors that applications saw | A plain connection got |
|---|---|---|---|
| Closes | All but node-redis's new one | That one's | The end, after 1.8 s |
| Sends `UNAVAILABLE`, then closes | redis-py's, and node-redis's old one | The two new ones', and five for each of redis-py's. ioredis's old one went deaf with no failed call. | The error, after 1.8 s |
| Waits for the outage to end | All | None | The confirmation, after 10 s |

The error brings the worse bug back. Waiting suits these libraries, but gives up P8's bound: a client with no timeout of its own would hang for as long as its gateway or node is cut off, and never try another.

**Waiting for up to a minute** was in the gateway for a time, and was taken out before a release: it only weakened P8. A gateway closes the connection within its timeout, and a node within 1.8 s.

**Why no reply will do.** `SUBSCRIBE` has two. A confirmation tells the caller that it will hear what is published from now on, which is false while the channel's home is out of reach. An error makes ioredis take the command for done, and it sends only unanswered ones again. So only closing leaves no client wrongly believing that it is subscribed.

**Confirming now and catching up later** was reasoned through. The gateway would need a place in the log from between the command and its confirmation, and it has none. The start of its map's epoch would repeat hours of messages. The start of the next would miss some, if the outage was only the gateway's own cut. A place found by time would make P9 depend on the gateway's clock, which a pause stops.

A second reader checked both arguments. They hold for a gateway that has no place in that partition's log. One with another subscriber there has a place from before the outage, so it could confirm, at the price of repeating what was published since.

**Tests.** `TestASubscriptionThatMayBeARenewalGetsNoErrorInAnOutage`, and `e2e/known/first_subscribe_goes_unanswered.py` for what is open.
