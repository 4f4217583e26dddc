# Transactions across partitions, at the gateway

## The problem

A gateway has one queue for each partition, and takes only the answer to its head. That is what keeps a connection's commands in order through a failover.
A transaction across partitions takes three syncs, and may wait for another partition's failover. In its home's queue it would hold up every other client of that partition, and checkouts on one event would run one at a time.

## Where it waits

| Option | Verdict |
|---|---|
| In the home's queue, with numbers of the queue's id | A partition runs an id's numbers in order, so each would wait for the one before. |
| A second mechanism for ids, resends, withdrawal and the trail | It would repeat the most delicate code that the gateway has. |
| **Lanes:** more queues of the same type for the partition, each with its own id and one request at a time | Chosen. A lane's index is in the high bits of its tags, so a link finds it with no table. |

The price is an id for each transaction in flight: the first use of a lane costs one more sync, and the id 1 KiB on the home. The lane that was freed last is taken, so there are as many as were ever needed at once, up to 512.

Past that, a transaction at first stayed unstarted and looked again every millisecond or so. With 1,000 clients on one event, newcomers took the freed lanes: the median was 33 ms, and some waited out the timeout.
Now it queues in the lanes in turn, unsent and so in no doubt.

Transactions that waited for a lender which was out then took all 512, and held up the home's others. More lanes would only move that, and a partition keeps 16,384 ids for a user.
So the transactions on one set of partitions take no more lanes than they leave free, as a switch shares its buffers: one set gets 256, and two get 171 each. All those that need a silent partition [count as one set](bugs/stuck-transactions-take-all-lanes.md).
Counting by lender instead would put a healthy hot lender's transactions behind those that also need the dead one.

## Keeping a connection's order

No queue orders a lane against the partitions' queues, so the connection waits: the transaction for its earlier commands on those partitions, and later ones for the transaction.
Waiting by slot would stall pipelines less, but P8 promises order within a partition. Waiting for all commands would be simpler, and would stall every pipeline at every checkout.

`UNKNOWN` was the hard case. In one queue, an empty write keeps the place of one that was given up on, and later commands simply stand behind it. Across queues nothing does, in either direction.
So a write in doubt counts as unanswered until its empty write is answered, and what depends on it gets `UNAVAILABLE` if that takes another timeout. A transaction that only reads leaves no such doubt.

## Choosing the home

A home locks none of its own keys, so the hot key belongs there. The first key is a poor guess, since a checkout names the cart first.
Each worker counts how often its transactions have lately named each slot, in 32 KiB, and takes the highest. A lender can still ask to be the home, which counts as 4,096 namings.

## Parts in streams

The name of a transaction could go on each change, but the packed form has no room, and a part that a prefix has emptied would have no carrier. A consumer would then wait for ever.
So it is an event of its own before the part's changes, and only on request, since an old consumer fails on a kind that it does not know.
Each part lists the partitions that really changed. A list in the home's part alone would not do: a home that changed nothing has no sequence, and so no place in its stream.
