# What followed a pop could lose its element

**Found by** a tester (a model), who read each place that breaks a trail, and then tried 600 random pipelines in the simulator. 49 had a moment at which an element was out and the trail broken.

**How it showed.** One crash of a supervised gateway closed the connection, and lost the element, if

1. `XREAD BLOCK … $` was pipelined behind the pop;
2. so was a transaction with a command that is rejected as it is queued, such as an unknown script;
3. the pop was in a transaction, and any rejected command followed it;
4. the pop was in a transaction across slots, from a subscriber or behind a write in doubt.

**Cause.** [Commands that break a trail wait](pops-ran-without-a-trail.md) for the elements before them. The first two broke it only once they had started, so they did not wait. In the third, the next gateway did not count a reply that it repeats as owed, so nothing waited for it, and a lack of memory could have closed that client too. In the fourth, it refused to queue the transaction's commands again, since that connection may start no more.

**Fix.** Such a read waits. A rejection in a transaction is logged, and no longer breaks the trail. A repeated reply to a write is owed like any other. A connection that is to end still queues commands, and only a new `EXEC` is refused.

To make every transaction wait instead would cost a pipeline of them a round trip each.

**Tests.** The last four in `gateway/trailing_pops_test.go`, which all failed before.

On real processes, 16 clients sent such pipelines through 27 kills. They lost elements 104 times before, and never after.

**What is left,** by reading. [Trails that broke at a close or a refusal](trails-broke-under-an-element.md) have been mended since. So has [a script that is flushed just as the gateway crashes](a-flushed-script-cost-an-element.md).
