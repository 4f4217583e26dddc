# Two drills passed their 5 s on starved cores

**Found by** a run of the tests at a load of 140 on 32 cores.

**How it showed.** The flapping drill took 5.22 s, and `TestRoleChangesRaceStreamsAndBackfills` 6.1 s. They were run again on four cores:

| Beside them | Flapping: the last role change | Race: the longest wait |
|---|---|---|
| Little else | 3.07 to 3.15 s, in five runs | Stream requests of 0.65 to 0.86 s, in five runs |
| 16 simulator threads | Not run | 2.3 s, in one run |
| Each other, and 14 busy loops | 3.2 to 3.6 s in four runs, and 7.6 s in one | 6.4 and 7.2 s, in two runs |

**Cause.** In the slow flapping run, measured stalls had raised the timeout to between 410 and 530 ms. So the first freezes of 600 ms were no failures, and the roles changed at later ones.
In the race, whose nodes run under the race detector, all slowed together: the median handover took 0.6 to 1 s, against 0.15 s. One node was silent for 3 s.
What that node was waiting for was not captured. No cause other than starvation was found.

**Since then** the timeout and the trial have [a ceiling that pauses cannot stretch](starved-nodes-stretched-the-timeout.md). No limit was changed. At 99d74e93 neither drill failed on four cores, though we did not show which change did that:

| Beside them | Flapping | Race: the longest wait | Its longest handover |
|---|---|---|---|
| 16 busy loops | Not run | 1.1 s | 0.7 s |
| Each other, and 14 busy loops | Passed 8 of 8 | 3.7 and 2.4 s | 1.6 and 1.3 s |
| 44 busy loops | Not run | 2.1 s | 1.2 s |

A machine that is slower still can pass any bound.

The flapping drill's failures had [a cause in the product](flapping-drill-on-a-starved-machine.md). The race still fails when it is starved: beside twelve busy loops and another cluster on four cores, it made 8 handovers a second, and a stream request took 11.7 s. We did not trace that request.
