# A handover split one server in two

**Found by** independent testers of the clients and the tools (a model). One missed 11 and 18 Celery results in two runs of 120 handovers.

**Cause.** From the start of a handover until the last connection has moved, one application's connections are in two processes or more. A `WATCH` or a TLS subscriber can make that last. Each process had its own list of unanswered subscriptions, so a read in one passed a `SUBSCRIBE` in the other. And scripts went only from old to new, ahead of a connection, so one that was loaded meanwhile got `NOSCRIPT`.

**Fix.** While a gateway has such relatives, a read, or a command that names an unknown script, first waits for a survey of them (`client/relatives.go`, `cli/handover/family.go`). Each polls its workers, and answers with its unanswered subscriptions, and if asked with the scripts that the asker has not had. A read whose name is listed asks again.

- A survey goes from the oldest gateway to the newest, and behind the connections in transit. So it cannot miss one that moves meanwhile.
- A successor takes no new connection until its predecessor has answered once, and so knows of it.
- A script crosses each socket once. To send it at every miss would undo a `SCRIPT FLUSH`.

**Other designs.**

| Design | Why not |
|---|---|
| Move all connections at one moment | All would wait for the slowest, and a `WATCH` or TLS has no limit. |
| Let a new subscription start earlier in the log | It would hear messages from before it was sent. |
| Push each script when it is loaded | The reply would have to wait for the push anyway, and every `EVAL` of a new script with it. |

**Cost.** Outside a handover, one atomic load for each read and script. Within one, reads wait for a round trip between the processes, which a worker's clients share. That was not measured.

**What is left.** A relative that has not answered for a timeout is left out until it does, as a worker that hangs is left out of a poll. To wait on would let a frozen old process stop every read. A gateway of an earlier release answers no survey. `SCRIPT FLUSH` acts on one process.

**Tests.** Those in `e2e/handover_relatives_test.go`, and `TestAReadFollowsASubscriptionThatHasGoneToASuccessor`.
