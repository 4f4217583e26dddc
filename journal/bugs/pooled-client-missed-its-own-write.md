# A caching client with a pool mostly missed its own write

**Found by** an independent tester who read other systems' reports (a model).

**How it showed.** redis-py sent `SET` on one connection, and then read the key from a cache that another kept. Of 1,000 reads, 288–769 were stale. With Valkey, 5–22 were.

**Cause.** Only the writing connection was invalidated with the reply. The others waited for the key's event, which comes from the log and can follow the answer.

| Design | Outcome |
|---|---|
| Invalidate every reader of a write's keys at its answer | Not built. The gateway cannot tell what a write has changed, so each failed `SET … NX` would wake all who wait for that lock. |
| The node sends events before answers | Not built. Another worker or user hears them on another link. |
| Put off the answer until the readers' feeds have caught up | Not built. Receipts, trails and deadlines would all have a new state. |
| Answer as before, but hold the output from that place | Built |

**Fix.** A filter that all workers share says whether a written key may have readers. If so, each table that has some asks the partition's feed to catch up, and the reply leaves when all have, or after 100 ms.

**Test.** `TestOtherConnectionsAreToldBeforeAWriteIsAnswered`. Its first version passed without the fix, until the links were given jitter. It then showed that writes which publish take another way. In the tester's case, 0 reads are now stale with one worker and 1 with two, against Valkey's 20.

The first fix hung a worker, as the mob of odd clients showed. A subscriber's loop wrote until the socket was full, which held output never makes it. `TestASubscriberGetsItsMessagesBehindAReplyThatWaits` shows that.

**Cost.** A write to a key that another connection tracks takes one more trip to its node. With `BCAST` and no prefix, that is every write through that gateway. While anybody tracks, each write's keys are hashed, and the filter takes 1 MiB. Otherwise a write reads one counter.

**What is left.** Two connections are still two, so the reply can pass a push that is on its way, as with Valkey. A flush waits for nobody.
