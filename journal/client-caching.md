# Client-side caching

Libraries that cache reads failed on Baton, because `CLIENT TRACKING` was refused. In Redis one thread sees each read and each write. Here a read goes through
one gateway, a write through any other, and the node that served either may be gone. A value that stays stale in a cache is a wrong answer.

## Where the table lives

Only the last of these was built. The others were ruled out by reasoning.

| Design | Against it |
|---|---|
| On the active, as in Redis | It is lost at each failover and move, so every cache would be emptied just when the cluster is weakest. Each read would pay on the node's short way. |
| In the gateway, which hears every change | It is the simplest, and no read waits. But each worker of each gateway would be sent all the cluster's writes, so adding nodes would not help. `BCAST` with no prefix is this, by its user's choice. |
| In the gateway, which watches each key that was read | A key's first read on a worker waits one more round trip, and the nodes hold the watched keys, so the table is small: 100,000 keys where Redis has a million. |

A watch is a subscription to the key's events that counts as no subscriber. Those come from the logs, by place, so failovers and moves needed no new code.
The nodes needed two things, from level 5: the notice `flushed`, since a flush has no key event, and the id and number of the write behind each event.

## The first read of a key

The watch must be at the node before the read runs. To send both on one link, in order, looked free. But a read may share an earlier twin's request, and a
read across partitions goes by way of its home. `TestAReadThatPassesItsWatchIsCancelled` shows the second. To serve each first read and invalidate it at once
would make every key miss twice. So the read waits until the node has vouched for the watch, for up to 100 ms, and only after that is served and invalidated.
A read that waits has the keys behind it in the input watched too. A watch lasts 5 s past its last reader, so the reads of a busy key never wait.

## Order

rueidis ignores an invalidation for a read that is under way. So each stands behind the last reply that was pending when it came, which costs a plain request
one bit. A transaction's keys count at its `EXEC`. The gateway invalidates a client's own write itself, right behind the reply, since the event may come later.
It cannot tell whether that write changed anything. After a hidden crash, no push can go among the replies that are repeated, so the null follows them all.

`NOLOOP` cannot be ignored: rueidislock renews its lock at each invalidation, and would never stop. The event may come before the write's answer, so the
invalidation waits with the write's name, and is dropped if the answer shows that to be the client's own.

## Doubt

A feed that merely hangs loses nothing, but leaves caches stale while others write. So a watched feed asks its node to vouch for it every 2 s, and gives up 2 s later.

The first version sent the null at every doubt. With it, rueidisaside 1.0.74 hung at a handover: its handler for the null sends a `DEL`, from the goroutine
that would have to read the reply. So keys are invalidated by name wherever the names are known: before a handover, at a close, and at a gap.

The release before this one takes any tracking connection for one that has cached nothing. So a successor says whether it tracks, and otherwise the connection is closed.

## What the tests found

The seeded test keeps caches as rueidis does, through ten kinds of fault, and compares them with the keys. It found that a push could follow the next local reply,
since those share one buffer. It missed the planted read that does not wait for its watch, in two attempts, and that has a test of its own.

## What it costs

A plain command through a gateway runs 11 more instructions of 5,105 in pipelines, and 3 of 6,547 singly. The nodes' counts did not rise.

`go run ./benchmarks invalidations` timed 5,000 connections, twice, on a busy machine: one core for three nodes, two for the gateway, and one for all the clients.
Times are in ms, from a write's reply to each invalidation. The target is 10 at p99.

| Readers of the key | Median | p99 | Valkey's median | Valkey's p99 |
|--:|--:|--:|--:|--:|
| 1 | 0.03, 0.04 | 3.3, 1.1 | 0.00 | 0.03, 0.01 |
| 100 | 0.5 | 6.1, 5.4 | 0.4 | 3.9, 1.5 |
| 1,000 | 7.1, 6.6 | **20, 25** | 7.0, 7.3 | 19, 18 |
| 5,000 | 29, 26 | **68, 76** | 33, 32 | 69, 66 |

So it is missed when a thousand share a key. Both servers take about 13 µs a reader, which suggests that the clients' one core is the limit. That was not checked.

## The version

redis-py and Jedis cache only from Redis 7.4, so Baton now reports that. A search of the sources of redis-py, kombu, Celery, BullMQ, Bull, ioredis and node-redis found no other test of 7.3 or 7.4,
and rueidis reads only the first number.

## Before, and on a node

rueidis and valkey-go send `CLIENT TRACKING ON OPTIN` as they connect, and give up if it fails. The first idea was to accept that, and refuse `CLIENT CACHING YES`.
But `DoCache` never looks at that reply, and caches whatever comes next. So the refusal also covers the next read, or each read of the next transaction.
