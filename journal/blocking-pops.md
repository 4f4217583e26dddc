# Blocking pops

Celery, Sidekiq and Bull all fetch their work with a blocking pop, so none of them ran on Baton. On one server that command is simple. Here it had to meet the gateway, whose
safety rests on one ordered queue for each partition, shared by all its clients. A numbered write that waits in that queue stops every request behind it. It also pins the id's floor,
so the partition can forget no reply.

## Where to wait

| Option | Why not, or why |
|---|---|
| A numbered write that blocks on the node | It holds up the shared queue, as above. Letting others pass it would change the rules that were model-checked. |
| An id and a connection for each blocked client | Exact, but 10,000 waiters make 10,000 logged ids, and as many connections to move at a failover. |
| Polling from the gateway | Each poll is a logged write, and there is no order. |
| One wait for each key and gateway, with the waiters queued in the gateway | Cheap, but in order only within one worker of one gateway. |
| **A read that keeps a place, then an ordinary numbered pop** | The wait can be lost or repeated freely, and the pop is covered by the rules as they stood. |

These were weighed on paper, and only the last was built.

The wait goes first, even though the element may be there. Popping first would save a busy worker one round trip. But an idle worker, which asks again every second or two, would log
and sync a null each time. The wait's answer is a gated read, so "empty" is true of some moment of the command. At its timeout the gateway can therefore answer null by itself, and an idle waiter writes nothing.

A wait carries how long ago its command arrived. That one number puts a waiter back in its place after a failover, a broken link or a stolen element, with no state kept on any node.

## How many to wake

Waking one waiter, which wakes the next as it leaves, deals elements out exactly as Redis does. But each step through a gateway takes a round trip, which caps a key's rate whatever its backlog.
The gateway gives up its place right behind the pop, so at least the step does not include a sync. Waking one waiter for each element has no cap, but two waiters on different connections may swap
the elements of `RPUSH q a b`. The choice was one waiter for each 16 elements: exact for small pushes, and wider as a backlog grows.

Milliseconds to hand 1,000 elements to 10,000 waiters, one run each on a busy machine (`BenchmarkBlockingPops`, changing `elementsPerCall`):

| Called at once | On a node | Through a gateway |
|---|--:|--:|
| One | 50 | 159 |
| **One for each 16 elements** | **26** | **47** |
| One for each element | 31 | 38 |

A call reserves nothing. Reserving would hide the gap between push and pop, but a frozen gateway would then hold elements, and the reservation would have to be logged or lost.
Even without it, a frozen gateway's waiter stands at the head of the queue. Passing over one waiter at a time would cost 250 ms for each of them, so all of that link's waiters on the partition are dismissed together.

## What the gateway's timeout would have done

A numbered write that times out is answered `UNKNOWN`, and for a pop that loses the element. A blocked client has already agreed to wait, so its pop is not given up before its own timeout.
With a timeout of 0, no outage loses an element.

## Checking

To the checker's model a blocking pop is a pop at some moment of its call. That catches a lost or repeated element, but a waiter that is never woken looks like one that began its wait at an empty moment.
So a second rule finds an element that was in the list for longer than the gateway's timeout while a waiter slept. With the wake-up removed, the simulator failed at seed 12. With waiters not sent again
after their node died, it took until seed 221, and the scripted test is what guards that.

## Speed beside Valkey

Milliseconds from a push until blocked workers have all its elements, with go-redis. Valkey syncs each write on one copy, and Baton on three.
The machine had 32 cores and was busy with other work, so compare the columns and not the last digits.

| Waiters | Push | Valkey | A node | Through a gateway |
|--:|---|--:|--:|--:|
| 1 | 16 bytes | 0.6 | 1.8 | 1.9 |
| 1 | 64 KiB | 1.4 | 3.5 | 3.2 |
| 10,000 | 16 bytes | 1.5 | 1.7 | 2.1 |
| 10,000 | 1,000 elements | 24 | 29 | 47 |

```sh
go test -C interop -tags interop -run '^$' -bench BlockingPops .
```
