# Starved nodes stretched the timeout without limit

**Found by** a run of the fault runner on an overloaded machine. A frozen node was declared down after 1.3 s, and a gateway gave 30 errors.

**Cause.** We blamed the timeout's ceiling of 950 ms. With it lowered to 600, simulated nodes that ran for a fifth of the time still accused only after 1.4 to 1.6 s.
A node did not count its own pauses towards a peer's timeout, though the same pauses had already raised that timeout. The trial counted them twice too, in the witness's time and again by themselves.

**Fix.** Pauses stretch a timeout only up to the ceiling, after which the node listens once more, briefly. A trial with a witness takes at most 300 ms. The ceiling is 600 ms.

| Three starved nodes, one of them frozen; nine runs | Writes answered within the gateway's 1.8 s |
|---|--:|
| Before | 0 |
| The lower ceiling | 2 |
| And a bound on pauses in the timeout | 7 |
| Counted from the start of the wait, and in the trial too | 9, after 1.0 to 1.6 s |

Nine runs were too few. A frozen controller still gave errors in 3 of 40, since a candidate stood again after 75 ms whatever the delays. It now waits a timeout.
With a trial for the old controller, 7 of 100 gave errors. Without one none does, and the slowest took 1.65 s.

About fifteen steps follow an accusation, so no constant bounds a failover on machines that are slower still.

**Test.** `TestAGatewayHidesAFreezeAmongStarvedNodes`, and `TestStarvedNodesServeWritesAndStreamsInTimeAfterAFailure` for a kill, a power cut and a cut. In 360 runs of those three, the slowest write took 1.7 s.

**Two tests that failed for other reasons.**

- `TestAFrozenNodeIsLeftOnceItsSlotsMove` failed in the same run. It timed its outage by the clock, and on a starved core the outage was over before the load had begun. With 24 copies on one core it failed at least 20 times. It now waits for the load's requests, and all 24 pass.
- `TestAnIdleGatewayIsNotReadyWhileEveryNodeIsFrozen` failed on 2 seeds of 1,200. When the kernel took the rest of a half-written ping, the gateway counted that as the node reading. It now does so only while requests are on their way.
