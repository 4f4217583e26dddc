# Some pops ran without a trail

**Found by** a second reader of [the first fix](a-gateways-crash-lost-popped-elements.md), and the last two ways by reading every place that breaks a trail.

**How it showed.** A supervised gateway's crash closed the connection, and lost its element, if the pop

1. was in a transaction or script that publishes;
2. stood beside a command that breaks the trail, more than a quarter of a timeout into its pipeline;
3. followed a write that had been answered `UNKNOWN`, and might still land;
4. came from a subscriber, which RESP3 allows.

With ten kills and three handovers beside a flood of messages, eight subscribers lost 136 of 90,060 elements. They now lose none of 62,302.

**Cause.** In each the gateway went on without the trail, rather than delay or refuse the pop.

**Fix.**

- Nothing that publishes breaks a trail. A partition answers such a write with a receipt, and then forgets that answer, so the trail logs it. The next gateway finds it there or fetches it by its number, and asks only for the messages' counts. A `PUBLISH` is kept by its letter's number, as any write is, so a worker that alternates pops and messages no longer waits.
- A command that breaks the trail always waits for the elements before it, and a pop always waits for a whole trail. Once a pipeline has kept waiting for 1.1 timeouts, the pops that would have to wait get `UNAVAILABLE`, and the rest of it goes on at full speed. The tenth lets a pop outlast a command ahead of it that is in an outage.
- A write in doubt only marks the trail. The next gateway gives the replies that are owed, refuses the other commands, which might pass that write, and closes the connection.
- A subscriber that pops has its trail marked in the same way. Its pushes are logged with their places in the output, so that the next gateway can tell how much of the replies has gone, and finish a push that was cut.

**Options that lost,** all by reasoning.

| Option | Why not |
|---|---|
| Wait without a limit | A thousand pops between `CLIENT SETNAME`s take 20 s at 20 ms each. A stock client gives up and sends them again, which loses elements with no crash. |
| Refuse a pop once its pipeline is old | One late pop costs only one more round trip. And the input of a connection that many callers share never runs dry, so it would get refusals for ever. So the time runs from the first wait, and starts again behind the input that had arrived by then, or after a quarter of a timeout with no wait. |
| Hold a subscriber's pushes back while it has a pop under way | It needs no log of them, but a pop that waits out an outage would stop every message. |
| Never break a trail, and close the connection after its replies | It needs no waits, but a crash would then fail commands that it now hides. |

**Tests.** Four more cases of `TestAPopsNumberIsOnTheTrailBeforeItRuns`, the last six tests in `gateway/trailing_pops_test.go`, and three more workers in `TestASupervisedGatewaysCrashLosesNoPoppedElement`.

**Cost.** Through a supervised gateway, a long pipeline that alternates pops with commands that break the trail has pops refused, where it ran unprotected.
