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
| `TestARestartOfAllNodesKeepsLifetimesThoughTheClocksWereSetBeforeIt` | 12 of 30 | An idle replica takes over a second to find a first deadline, and so to save the time. Until then a restart [adds 120 ms](a-power-cut-after-a-pause-ended-holds-early.md) to lives, as it may. | It idles a second longer. Its tolerance stays. | 0 of 30 |
| `TestRestartsOfAllDoNotAddUpInALifetime` | 2 of 12 | A partition's lag could creep to 250 ms, on top of up to 10 by which its node's clock was late. | None to the test. The lag stops at 240 (`TestALagLeavesRoomForALateNodesClock`). | 1 of 24 |
| `TestTheLastCurrentDiskSetsAsideWhatTwoOldOnesLost` | 6 of 30 | Since piles, a disk may learn that a write is saved only [from the next but one](limit-two-old-disks.md). A pause between the writes did not help. To refuse such a record would take a busy replica off its piles. | It makes one more write. | 0 of 40 |
| `TestAForcedRecoveryRevivesNoRefusedWrite` | 1 of 30 | It could heal its cut before the replicas had sealed, and the write then rightly survived. | It waits 50 ms first. | 0 of 40 |
| `TestCrowdsThatWriteTheSameKeysAreServed` | 10 of 24 | [The nodes'](waiters-left-their-convoy.md) | None to the test | 0 of 120 |
| `TestManyGatewaysMakeRoomForDisksThatStaySlow` | 12 of 48 | A link that had been told of quick saves kept its least credit for 570 ms, until its next report. | None to the test. A link with waiting clients and no answer since its last report sends another after 75 ms. | 1 of 144 |
| `TestAVoterThatMissedTheirEntriesLearnsTheFloors` | 1 of 48 | Its last read met a handover. | It lets the cluster settle first. | 0 of 24 |

Four were run again after v0.5.0:

| Test | Seeds that failed | Cause |
|---|--:|---|
| `TestABareWriteBehindACommandThatMetAnOutageHasTimeToRun` | 0 of 400, and 5 of 400 at v0.5.0 | There the `DEL` was refused. It has passed since [deadlines](../deadlines.md) were rewritten, but we did not bisect. |
| `TestALinkThatSuddenlySlowsLeavesNoWriteInDoubt` | 0 of 70 | Its one failure in 14, at 08f576eb, was not seen again. |
| `TestManyGatewaysMakeRoomForDisksThatStaySlow` | 1 of 300 | Sixteen gateways start cold on saves of 100 ms, and serve a third of the load in the first 0.75 s. The oldest commands then wait over 0.8 s, and two were refused as overloaded. |
| `TestRestartsOfAllDoNotAddUpInALifetime` | 1 of 48 | The test counted as life the 12 ms for which a reply was on its way. It now reads again after a slow trip. |
| The same, with that change | 2 of 61 | In the one that was traced, a restart left two clocks about 12 ms apart, and so [out of step](../../docs/promises.md#p6-commands-are-linearizable). The next takeover then allowed 120 ms for a pause, on top of the 240 that it carried, and the life grew by 378 ms. To cap that allowance, or to count such clocks as in step, would end holds early instead, so nothing was changed. |

In the last failure of the open loans, all 20 `COPY`s got `OOM` with room for 4. Probably the loans' own reservations had filled a node that is also the home's replica, so the home refused them. That was not traced.
