# A role change closed subscribers that had missed nothing

**Found by** an independent tester of the core (a model).

**How it showed.** With a `history-budget` of 16 MiB and 20 MB/s of writes, the first move closed a gateway's subscriber to expiries, though no key had expired.

**Cause.** A gateway that hears nothing learned its place in a log only every 2 s. The new active had trimmed that place, and so could not say that nothing came after it.

**Fix.** A node tells its listeners their places after every 256 KiB that it reads of a log. To tell them when the stream ends would not do: a dead node cannot, and a gateway often has the new map first.

An independent tester of that fix (a model) found that it missed a quiet channel beside a busy one. If nobody wants key events, a node skips the writes between messages, and those did not count. Now they do, when the next message is read.

That still closed a subscriber after a cut or a quick trim, for a message on any other channel of its partition. So each copy now remembers the last record with a message in each of 512 buckets of channels, which takes 4 KiB once it has had one. A listener whose channels' buckets had nothing since its place goes on from the end of the log (`TestATrimClosesASubscriberOnlyIfItsChannelHadAMessage`).

That said nothing of patterns or key events, or of a channel that shares a busy one's bucket. Another partition's writes could still trim such a subscriber's place within 2 s. All three fixes had tried to do without the records. Now subscribers are a [claim on history](../claims-on-history.md): on a node that knows of any, no budget trims a file in its first 7 s. That covers the 2 s, and the 5 s of a role change. Its first form failed when all nodes restarted and trimmed before any gateway was back, so a node now assumes subscribers for 3 s after it has loaded. It also lifted `hold-history`'s refusals for those seconds, since a trim that spared a file did not ask who else held it. Now it asks (`TestTheStrongestClaimOnHistoryDecides`).

| Rejected, by reasoning | Why |
|---|---|
| Telling places at each checkpoint | A replica trims at its own pace, which may be far faster than its active's. |
| Telling them every 100 ms | With a pattern, that is 10,000 pushes a second to each gateway's worker. |
| Remembering the last event of each kind | A pattern on keys beside other busy keys is not covered. |

**What stays.** A subscriber is still closed if its gateway is cut off for longer than the history lasts, or if a full disk or `history-age` takes its place. It is never left with a gap.

**Tests.** `TestAWideSubscriberOutlastsANeighboursWritesAndARoleChange`, `TestSubscribersKeepHistoryOverTheBudgetOnlyForAWhile`, `TestASubscriberThatHasMissedNothingOutlastsATrimAndAFailover`, `TestAQuietChannelsSubscriberOutlastsATrimAndAFailover`.

**Cost.** One small push to each listener for each 256 KiB. A budget that holds under 7 s of writes is exceeded while there are subscribers.
