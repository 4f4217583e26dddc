# Some tests and rules had been eased after they failed

**Found by** a reading of the history (by a model).

| What was eased | Now |
|---|---|
| 31 clusters of tests had a failure timeout of 2 s, and so met no needless failover. | All have the default again, and the flag is gone. On a busy machine, 26 such tests of `e2e` passed twice each, and 13 of `interop` once. A stall of the machine can fail them, as it can the other tests. |
| `TestHotPathsDoNotAllocate` let half its runs allocate. | It runs without the race detector, and allows less than one allocation in 100 runs. At first it had allowed less than one in each. |
| Two counting clients excuse what they sent 20 ms late, which is a stated limit. | They also fail if that is half of what they sent, so the excuse cannot empty the test. |
| The third independent check did not time slow scripts. | `TestALongScriptIsAnsweredWithinATimeoutOfItsOwnTime` does, on a simulated host, where a script's time is known. |
| It excused a closed connection by any fault since its last answer. | That is right, since a client learns of a restart only when it next sends. Package `check` was looser, and took any fault since the connection's first call. It now has the same rule. |

Two stay, and were read again by someone who had not written them.

- **A calm slows loads for only 0.6 s.** The manual had counted the time to load as part of those 0.6 s a day before the seed failed, so the test had asked for more than was promised.
- **The checker's excuses for pops.** Late pops, pops at the end of a gateway's stop, and replies past `history-age` are each a sentence of P8. The excuse for a refused write that a recovery revives is not. It goes when that known issue does.

**When level 3 was retired,** four more were weakened, and are restored.

- `TestALevel3ClusterOfAnEarlierReleaseIsRefused…` went from three nodes to five after it failed. The cause was [the wait of a bare majority](limit-restarted-voter-waits.md), as status says. It now runs both sizes, and with three requires that reason.
- The test of `Loss.Unfenced`, the check that links between nodes outlast `upgrade --finish`, and the check of what a recalled queue sends had been dropped.
