# A second reading of glimpses, tails, admission and sparse links

A model that had written none of it read the changes from a20a9edfd to 065e21520 that are named here. It found no loss, wrong answer or hang, and one check that had been eased.

| Change | What was suspected | Why it holds |
|---|---|---|
| [Glimpses](glimpses.md) | `mayGlimpse` ignores `WATCH`. | A watched `EXEC` is sent as a write. `TestAMultiOfReadsHeedsItsWatches` now holds that. |
| | A torn or stale read beside shared loans and faults | `TestGlimpsesStayWholeAndFreshThroughFaults` passed 40 seeds, half with leases, and keeps two. It fails if a glimpse passes a loan. It does not notice a missing recheck or gate, which have their own tests. |
| | A deposed node answers. | `TestADeposedNodeGivesNoStaleGlimpse` passes, and fails without the gates. |
| `LISTEN.AGAIN` | A gathered notice falls behind a message. | The hub's thread has one other `Put`, and sends the notices first. |
| Tails | An earlier release meets the new tag or `Fill`. | It ignores the first, and knows the second. |
| Writes in doubt, turns, deadlines, convoys | A false "not applied", or a turn without end | The new refusals are all of commands that have not started. A resumed turn is not resumed from within itself. |
| Sparse links | A lost wake-up | Each wait sets a timer. `IFBUSY` needs level 5. |

Only glimpses got new tests. The other rows are from reading. Flushes, expiries and tracking beside a glimpse were only read too.

**On real processes,** three nodes went one by one from e4f9a9eb to a build with the race detector, beside a gateway of each release. After the finish one node was killed, and another frozen.
In that one light run, 713 transactions, 3,619 reads across slots and 591 new patterns met no error, torn or stale read, missed message or race.

**The eased check.** 4dc571728 timed a consumer's connecting apart from its first change, in the `churn` drill. Each got the whole limit, so the two could take 10 s where they had 5. That is taken back. Figures of `churn` from commits in between leave the connecting out of a stream request's time.

The other changes to tests, checkers and planted bugs are as strict as before, or follow a change of behaviour that was meant.
