# A wait that a list lacked held up a gateway's whole track

**Found by** an independent tester of the clients (a model). Another found the same with a `DBSIZE` that waited for a loan.

**How it showed.** While direct clients were slow to read large values, a gateway's `LPOP` of 3 MiB got `UNKNOWN`, and later
took its job. One large `GET` stopped that gateway's small commands on the partition for 6 s for each stuck reader, and
the first small pop lost its job too.

**Cause.** A track handed a request back only if it waited for a thread, a loan or a long command. Any other wait left it,
and all behind it, on the node past the gateway's timeout.

**Fix.** The track hands back any request whose step has not ended, in one place (`tagged/handback.go`).

| It waits for | It goes back |
|---|---|
| Memory | After 100 ms. The track keeps its place in line, or direct clients would always be ahead of it. |
| A thread, a loan, a long command | As before |
| Anything else: a pause, a disk or replica that is behind, large records, owed expiries, room for an id, listeners, a turn on the keys | After 400 ms |
| A sweep's thread | Likewise. It used to wait on another thread, where the track could not end it. `FLUSHALL`'s check of the map [still does](flushall-lost-its-check.md). |

Three stay. A script that waits for its own earlier sending, and a sweep that waits for what it has seen to be saved, have
run. Nothing could pass a request whose partition is changing roles, and it is refused after a second.

The last two rows get the answer of a request that waits for a loan, and so count as `locked`. With that of an overload,
the simulator saw gateways give writes up early during faults. So a stall that outlasts the timeout can still leave a write
in doubt, as any outage can.

**Tests.** `gateway/allowance_test.go`, from `TestAPopThatWaitsForMemoryIsRefusedAndTakesNothing` on.

**Cost.** A request that waits is sent again every 100 or 400 ms. A write that is handed back for memory with under a third of its
timeout left gets `Overloaded`, though it might just have made it. Memory is kept for up to 200 ms for a request that never
comes again.
