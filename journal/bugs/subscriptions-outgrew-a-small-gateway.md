# Subscriptions and unread messages outgrew a small gateway

**Found by** reading, after [tracking had](tracking-outgrew-a-small-gateway.md), and then run. These are the peaks in MiB of a gateway with two workers and `--buffer-limit 64MiB`, which is what it takes in 256 MiB. Each is one run.

| | Before | After |
|---|--:|--:|
| A million short channels | 436 | 134, with 170,000 taken |
| Channels of 20 KB | 448 | 204 |
| 30 subscribers that read none of 750 MB | 392 | 153 |

**Cause.** Subscriptions had 256 MiB for each user and worker, and unread messages 256 MiB, whatever the gateway's size.

**Fix.** All of a gateway's topics share a budget as large as `--buffer-limit`. That includes `BCAST` prefixes and tracked keys. Unread messages have no more than that limit either.

**Tests.** Those in `gateway/subscription_room_test.go`, which failed without the fix.

**As they ended.** An independent tester (a model) then had a subscriber with all of that budget, in names of 2 KB, disconnect. The gateway went from 145 MiB to between 276 and 365. Each turn dropped 4,096 topics whatever their size, and copied each name to several links without waiting for them. A turn now ends at 1 MiB of names, and waits while a link is over 2 MiB behind. `TestLongTopicsAreDroppedNoFasterThanTheLinksTakeThem` failed without that.

**Cost.** By default a gateway now takes about 1.3 million subscriptions in all, where it took 670,000 on each worker. A gateway whose subscriptions have used up the budget tracks no more keys.

**Still open.** A node's own limits on these are still 256 MiB each, whatever its size. `e2e/known/memory/subscriptions_outgrow_a_small_node.py` takes one past 512 MiB with 2,076 channels of 60 KB. No fix has been tried.
