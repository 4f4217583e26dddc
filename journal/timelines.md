# Redis streams

**Problem.** BullMQ, RQ and socket.io's streams adapter need them, so a shop kept Valkey beside Baton. A new type must also work in undo, snapshots, layers, replicas, backups and compaction, and each of those knew the five types one by one.
"Stream" was taken, so the code says **timeline**.

## What to store

These were weighed on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| Redis's radix tree of packed blocks | The least memory. But blocks change in place, so undo and snapshots would each need their own copying, and groups a second structure. |
| Entries in a list, and groups in a hidden hash, as fields' deadlines are | Two keys to keep together through `RENAME`, expiry, layers and backups. Fields' deadlines need a case in each of those. |
| A tree of entries and one for each group, with commands as the log | Short records. But `XGROUP DELCONSUMER` would be a tiny record that takes a replica a second, and each step needs its own undo. |
| **One ordered collection of rows** | Entries, the last id, groups, consumers, pending entries and their index are all members of one counted tree, logged as a hash's fields are. |

The store gained an order for names and a cut of a run of rows, and nothing else. Backups, layers, fills, compaction and memory limits needed no change.
Ranks give `XLEN`, a consumer's count of pending entries and a group's backlog in two searches.

The price is memory and log. An entry is a block of its own, with its field names. A delivery logs four rows: the pending entry, its index, the consumer and the group.

Entries sort first, and the index last, so any prefix of the rows is a sound timeline. That lets a snapshot cut one anywhere, and lets the way back write each piece as it comes.

## What consumers get

Rows are binary and include the index, so consumers get text steps, one for each row.

| For a consumer that does not know the type | Why not, or why |
|---|---|
| Leave the key out, or give a `delete` | A mirror would lack keys, and not know. |
| Give it as a hash of rows | It would be stored as a hash, and written back as one. |
| **End the stream, and refuse the next `OPEN`** | The released consumer package opens again after any end, but stops at an error. The error names the key and both remedies. |

## Waiting

A [blocking pop](blocking-pops.md) waits for "any element". A read waits for an id or a group, so each key now has a queue for each **want**. A group's queue deals entries out as a list's does, and an id's calls everyone.

`$` must become an id once, or a reader that is sent again after a failover misses what came between. A gateway could ask with `XINFO`, but that fails on a missing key and returns whole entries. So the wait's own answer has the ids.
Any other read is tried before it waits. That makes a busy consumer's read one round trip, and gives errors and new consumers in the ordinary way.

A wrong guess: that the command could check the format level wherever it is parsed. A gateway's cluster port has a made-up map, which has no level, so it refused every blocking read. Only nodes check now.

Three more came from treating a read as a pop, and each was shown on real processes:

| Guess | What happened |
|---|---|
| A waiter that has to wait is one whose command would succeed. | After a role change all wait for 50 ms. A read of a missing group then made a consumer without a group, or a key without a head, and `DUMP` crashed the node. |
| A command is ready only once a node has called it. | A read is ready at once, so a gateway with no map looked for its queue, and crashed. A node with no map took the level for 3. The simulator found both in its first ten seeds with streams. |
| Any write may recount all of a key's queues. | Each group's reader writes, so one entry cost the square of the groups. With 2,000 waiting, the nodes took 330 ms of processor time, and with 5,000 the partition was overloaded. Counting only the queues that a change affects takes 60 and 200 ms (one run each). |

A `$` on a [lent key](../docs/transactions.md) now waits for the loan, since its transaction may already have been seen elsewhere. That showed only with a delay of 15 ms between simulated nodes.

## Deliveries at the memory limit

They were always allowed, as in Redis, so that a queue can drain. But a pending entry is twice a small one: reading a full node's backlog with no `XACK` took it from 64 to 200 MiB, and the default limit is half the machine.
Refusing them at the limit would stop the drain. A cap for each group alone would do little for many small streams, unless it were too low for daily use. So a low cap applies, but only well past the limit.

## A delivery must fit in a record

Redis gives a whole backlog to an `XREADGROUP` with no `COUNT`. Here a million deliveries would be 100 MB of log, and refusing it would leave that consumer stuck for ever. So it gives fewer, which every client must already handle.

## Valkey 9 and what came after

Later Valkeys report a smaller lag after unread entries have been trimmed. Baton gives 9.1's figure, so that random commands can be compared exactly.

No command makes a deleted entry pending, yet trimming leaves many such. To write a large stream to Redis, the way back adds a stand-in, claims it, and removes it.

## Speed

`versus --quick --cases 'wide-(stream|group)-10(00000)?' --keys 100000 --connections all=16 --pipelines 32`, with the servers on three cores and the load on one.
It is one run of 3 s each on a very busy machine, without a gateway, so these are leads. Valkey syncs on three copies.

| Thousands of operations a second | Valkey | Baton | Ratio |
|---|--:|--:|--:|
| Adding and paging, ten entries | 87 | 153 | 1.8 |
| The same, a million | 82 | 147 | 1.8 |
| A group's queue, ten | 175 | 304 | 1.7 |
| The same, a million | 202 | 279 | 1.4 |

The target of twice is not met. In `BenchmarkTimeline`, searching the tree is the largest part: a delivery searches about ten times, and each replica four.
Not tried yet: keeping the head beside the tree's root, deriving the index on each copy in place of logging it, and packing entries into blocks.

## Memory

By `used_memory`, a stream of one small entry takes 1.3 KB, each further entry 66 bytes beside its fields and values, and a pending entry 160 more.
That was measured on 10,000 such streams and on one of two million entries of 11 bytes, with names of 7 and 8 bytes for the group and consumer.
