# A transaction's wait for its keys left no time for a failover

**Found by** the simulator: `sweeps` seed 5133 at 497f8a57 broke `P8 answered`.

**How it showed.** A script had waited 0.54 s for lent keys when a node was starved. Its partitions served again 1.26 s later, and 6 ms after that the script got `UNKNOWN`.

**Cause.** One timeout covered both. To take a transaction back needs a save at its home, so that fails in the outage too.

| Option | Verdict |
|---|---|
| Take it back sooner | The outage comes with no warning. It would have to be refused after 0.4 s of any wait. |
| Bear a late node for only 0.8 s | That [lost controllers](../pulse.md#results), and a cut still lasts longer. |
| Count none of the wait | The answer could come after 3 s. Its client would give up first, and send it again. |
| **Count up to a tenth of the timeout less** | Chosen. That is 1.98 s, which other commands may take already, and still under clients' 2 s. |

**Fix.** A transaction that would be in doubt is awaited until a timeout after each of its partitions last answered, and a tenth of the timeout longer at most. One that is sent into an outage gets nothing more.

**Tests.** `TestATransactionThatHasWaitedIsNotInDoubtWhenANodeIsThenStarved` failed before, and passes under 40 seeds. `TestATransactionThatIsSentIntoAnOutageIsAnsweredAtItsTimeout`.

**The checker.** `P8 prompt` allows that tenth to a transaction or bundle across slots that writes or watches, and to nothing else (`TestOnlyACrossingThatWritesMayBeATenthLate`). The rule for a calm is as it was.

**What is left.** A wait of over 0.7 s, and then a starved node, still ends in doubt. Its home may commit and be starved at that very moment, and nobody knows of that commit for 1.26 s. So a gateway can only refuse it sooner with no fault, or answer after its client has sent it again. P8 names the case. A calm that meets it still fails.
