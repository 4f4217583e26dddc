# The gateway

Baton failed over in a fraction of a second, and applications did not. On default options, Express stalled for 6 s after a kill. After a freeze, Django, Flask, Express, PHP and Ruby
had users stuck for the whole 120 s that we watched. No change to a server can mend a request that has already gone to a frozen node, so something on the client's side must.
[Numbered writes](request-ids.md) has the node's half, and [the gateway's speed](gateway-speed.md) the figures.

## What applications need

We ran 25 unmodified packages through a filter that enforced the slot rules. One node ran 11 of them, and a gateway 13. Splitting `MULTI` by slot would have added two caches,
which use it only to batch. But queues rely on it: with RQ's enqueue replayed in another order, none of ten jobs ran. So a transaction is never split, and only six commands span slots.

phpredis waits a minute for the replies of an `EXEC` that was refused. It does throw at once on an error at queueing, unless the code is `ERR`. So the gateway refuses the offending
command, with `CROSSSLOT` or `NOMULTI`. Answering `EXEC` with an array of errors would hang nobody, but ioredis resolves such a reply as a success.

## Who checks a password

We first meant to keep no users, and to try each password on a node. But a node sees all of a gateway's clients at one address. Twenty wrong guesses would then slow that user's links, which is
worst during a failover, when they are being dialled. Throttling each client does not help, since many clients share the one allowance. Nor does remembering the right password, since a user may have two.

So the gateway reads the same users file, and only passwords that it knows to be right reach a node. The price is one more place to keep the file. Nodes still check rights, so a gateway with a wrong file grants nothing.

## A write waits for its client's reads

A read that is sent again must not see its connection's later write. The model holds back only that partition's commands. We stall the connection's whole input instead, and parse the command again when it may go.
That needs no second queue and no copy, and the replies had to wait anyway. It costs a round trip whenever a pipeline writes to a partition that it has just read.

On a hot key that was ruinous. A read waits for the sync of the write before it, and the next write waits for the read, so a client that shares one connection among its callers got one write for each sync.
Holding back only that partition would not have helped. Now, once a client has been held up on a partition, its reads behind its own writes there are numbered like writes.
In the simulator, 500 pairs of `GET` and `INCR` fell from 528 round trips to 18. Only reads of one value qualify, since a logged reply must fit in a record.

We took such reads for writes that change nothing, and so for covered by the model. They were not: [the simulator found](checking-gateways.md) a numbered read that passed an unnumbered one. So the model was then given them.
There, any read may be numbered unless an unnumbered one of its connection is ahead. Without that condition the search finds the simulator's bug in 13 steps. With it, it finds nothing:

| Programs | States |
|---|--:|
| All 168 of three commands; the queues must also drain | 309M |
| The same with one id, and a crash of the gateway; with two partitions | 101M; 98M |
| All of two commands, with a crash and a restore | 19M |
| Four chosen ones of four or five commands, in which reads follow writes | 3 to 22M each |

A write, a read, a write, a read and a write on one connection did not finish in 25 minutes, and not all programs of four commands were searched.

## A watch is named by its sending

We first meant to give each `WATCH` one name, through all its sendings. But suppose that it goes to A, the partition moves to B, and the watch and a `GET` are answered there. If the partition returns, and A only then runs
the old sending, `EXEC` finds a valid watch that began after the read. So the name is the tag, which is new for each sending. This was found by reasoning, not by a failure.

## Following the map

Every link follows the map. Following two or three would save pushes, but needs rules for choosing them and for replacing a silent one, and the first node to know would often not be among them.
`MOVED` is treated like any refusal, and its address is ignored: the node's push comes before it.

A version that only rises would never believe a cluster that was restored, or made anew, at the same addresses. So the gateway forgets its version when no node that it still follows has reached it.

## Slow clients

A link is always read, so a reply cannot be refused, and its size is not known beforehand. A fixed window of 1,024 commands would let one client pull in gigabytes.
Dropping a read's reply and asking again later would let reads go backwards. So the window is 8 MiB divided by the size of the client's recent replies, and starts at 32 commands.
A client that earns a wide window and then asks for large values meets the budget, which closes whoever holds the most. Closing whoever crossed the line would have hit the innocent.

## An outage

Each write that is numbered during an outage becomes an `UNKNOWN`, and stays queued. Once a request has timed out, a queue therefore numbers one write at a time, and the others get the kinder `UNAVAILABLE`.
A pipeline longer than the window would take one timeout for each window, and outlast its client's patience. So its commands count their time from when they arrived.

The end of a client's input is taken for its departure. Treating it as a half-close would suit `nc`. But a gateway that thaws finds the requests of clients that have long since sent them again elsewhere, and must start none.

The timeout is 1.8 s. Under 1 s it would beat redis-rb 5 too, but a script may run for a second, and a failover under overload may take as long.
