# A request that was too large, or stalled, made earlier writes run again

**Found by** an independent tester of known losses (a model), at 4f054195.

**How it showed.** redis-py 7.4, on its defaults, sent an `INCR`, a `SET` of 17 MiB and a `GET`. The `INCR` ran four times. With a `SET` of 12 MiB and a network that stalled for 65 s inside it, the `INCR` ran twice, and the caller saw no error.

**Cause.** Nodes and gateways closed the connection, and a stock client then sends its whole pipeline again.

**Fix** (`conn/skip.go`). After a login, a request past a limit gets an error and is dropped as it arrives. One that stalls has the rest of its pipeline refused, which frees its memory. On a node so has a transaction that stalls in others' way. A connection in the middle of a skipped request does not move, and its trail keeps that request from its start, since the rest of a value would pass for commands.

**The same mistake.** A client whose write had been answered was closed if it then left a read's reply unread for a minute. A connection that has ever written is now closed for that only if others may need its memory.

A count of arguments past the limit is refused before the command's name has come. It then counts as a refused `WATCH`, so an `EXEC` in the same pipeline gets null.

**A wrong guess.** A refused request first got its `UNAVAILABLE` as soon as it began. A client could then start its next pipeline with no pause, and that was refused too.

**What a tester of the fix (a model) found.**

- At first such a writer was never closed. Sixty that hung then kept a gateway's buffers from others for good. The minute now applies while a quarter of the buffers are in use.
- A handover or a crash forgot that a connection had written. One that has moved is now taken to have.
- The refusal broke the connection's trail. A crash during the skip then lost an element that the client had yet to read. The trail now stays whole.

**Tests.** `oversized_test.go`, on a node and on a gateway.

**Cost.** A client that has written and never reads again keeps its connection while memory is plentiful.

**What is left.** These still close a connection that may have written:

- Bad framing, which no stock client sends, and `CLIENT KILL`, `idle-timeout` and the loss of a right, which an operator asks for.
- A first `SUBSCRIBE` in an outage, since an error leaves some clients deaf.
- A crash after the first 32 MiB of a skipped request, which is all that a trail holds, or in an oversized `WATCH`, `EXEC` or `SELECT`.
- On a gateway whose buffers are a quarter full, a minute of unread replies that are all to reads.
- On a node, a client that keeps others from memory for 5 s with unread replies, or with input behind a waiting pop.
