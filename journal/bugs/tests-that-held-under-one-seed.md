# Tests that held only under their world's seed

**Found by** running the scripted tests with other seeds for the simulated host's own dice, which is what any change of timing does to them. About one run in 500 failed, so most such changes would have failed one of the gateway's 555.

To repeat it, add a number from the environment to the seed of `dice` and to `seed` in `simhost.NewWorld`, and run each test in a process of its own. Leave `rand` alone, since tests draw their machines from it.

| Test | Seeds that failed | Cause | Change | After |
|---|--:|---|---|--:|
| `TestLargeCrossingsOfOneHomeOverlap` | 6 of 30 | [The gateway's](crossings-passed-no-window.md#a-burst-changed-its-home-half-way) | None to the test | 0 of 160 |
| `TestAReadOfALentKeyDoesNotKeepOthersFromGettingAnID` | 20 of 60 | Its gateway's only seed could be a node that it had frozen. | It has the spare node, as its neighbours do. | 0 of 80 |
| `TestATrailThatBeginsInsideATransactionRepeatsNoReply` | 10 of 63 | The scripted crash runs unanswered writes afresh, with no search for their replies, and a healed cut could deliver the first sending too. | That crash resets what a cut holds. | 0 of 80 |
| `TestAClientReturnsToTheShortWay` | 4 of 60 | The world split a command, which then rightly took the general way. | Its commands arrive whole. | 0 of 80 |
| `TestOpenLoansDoNotCountOnTheSameRoom` | 6 of 60 | A transaction that is under way takes room both as a loan and as a debt, so the rest of a burst could be refused while two more would soon fit. | Its upper bounds stay. The burst must write some, and later single ones the rest of its lower bound. | 1 of 80 |

In that last failure all 20 `COPY`s got `OOM` with room for 4. Probably the loans' own reservations had filled a node that is also the home's replica, so the home refused them. That was not traced.
