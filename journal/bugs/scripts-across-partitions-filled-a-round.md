# Scripts across partitions filled a worker's round, and were left in doubt

**Found by** a rerun of an independent tester's load (a model's) on a busy machine, after [its first fix](crossings-passed-no-window.md).

**How it showed.** 2,000 connections each kept a script of 1 ms under way on one event. With no fault, 10 of 125,600 got `UNKNOWN`. Busy loops on the same four cores made that common. Each figure is one run of 6 s.

| Busy loops | Served before | `UNKNOWN` before | Served after | `UNKNOWN` after |
|--:|--:|--:|--:|--:|
| 0 | 5,331 | 0 | 4,387 | 0 |
| 4 | 1,873 | 256 | 1,925 | 0 |
| 12 | 1,346 | 368 | 1,187 | 22 |

**Cause.** A trace showed answers in bursts of 230, half a second apart. A connection's commands take turns on a worker, but each transaction has a task of its own, so all their scripts ran in one round. A save, a return and a take-back each need further rounds. The gateway also took a burst for the home's pace, and kept its window wide.

**Fix.** The jobs of a worker's transactions share one turn in each round (`across/rounds.go`).

**Test.** `TestASurgeOfScriptsOnAWorkerLeavesNoTransactionInDoubt`.

**Cost.** Fewer commits share a sync. Up to 18% fewer were served above, by a build that also traced each answer.

**What stays.** The last row, where the nodes get a fraction of a core each. The take-backs that were traced there had been answered, but the outcomes came too late.
