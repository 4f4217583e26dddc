# A pop in doubt loses its element

**This is open.** Found by reading, and shown by an independent tester (a model).

**How it shows.** An outage begins under `LPOP`, or a script or transaction that pops, and outlasts the timeout. The client gets `UNKNOWN`. The pop then takes effect, and nobody has its element.

**Tried.** A build awaited the outcome of such a write for as long as its client stayed, as a blocking pop does. Four stock clients on their defaults each sent one `LPOP` as both replicas froze, for 3, 4.5, 6, 8 and 12 s.

| | Elements lost, of 20 | Of those, with no error |
|---|---|---|
| `UNKNOWN` at the timeout | 20 | 0 |
| Awaiting the outcome | 6 | 5 |

ioredis and redis-py waited, and lost none. From 6 s on, go-redis and redis-rb gave up, sent the pop again, and mostly returned the next element as if nothing had happened. With an `INCR` ahead of the pop, go-redis also ran that twice in silence, at 6 s.

So the error stays. A user whose clients wait can have the other row for up to a minute, with `--user-timeout`.

**Rejected without a trial.**

- To push the element back is a write that nobody sent, and others may have popped later elements by then.
- To give it to the connection's next pop would have that pop take effect before it was sent.

**Why no gateway can do both.** While the partition is out, the gateway cannot tell whether the pop is saved. It can answer without the element, or stay silent. A client that then gives up comes back on a new connection with the same command, which looks just like a second pop. So either it is told of the doubt, or some outage outlasts it unnoticed. That is also why a blocking pop, which is awaited, must have no timeout in its client.
