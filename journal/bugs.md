# Bugs, and what found them

| What was wrong | What found it | The test that now guards it |
|---|---|---|
| `rewound` repeated on an idle partition, and was missing if the loss came before the first commit | reading the protocol | `TestRewoundBeforeTheFirstCommit`, `TestRewoundIsToldOnce` |
| `CHANGES.COMMIT` took a position on an abandoned branch, and its refusal had no code of its own | reading the protocol | `TestRewoundIsToldOnce` |
| A million keys that expired together filled the journal and the links, and held writes for 350 ms | `benchmarks/longlived expiry` | the same, and `TestMassExpiryLeavesWritesRunning` |
| A disk could fill with no room left for the snapshots that a trim needs, deletes never freed any, and a node could not restart on it | reading the keeper | `TestFullDisk` |
| An idle node kept the heap of its last burst: 489 resident bytes a key | `benchmarks/longlived memory` | `TestResidentBytesPerKey` |
| Batches were charged to the stream budget only once built, so 100 stalled consumers cost 189 MB | `benchmarks/longlived stalled` | `TestStalledConsumersHurtNobody` |
| A rollback voided the receipt of a running sync, so if the active then died the restarted copy never answered the recovery | reading the cut | `TestCopyCutWhileItsSyncRunsStillAnswersARecovery` |
| A renewal that came with a clock reading from just before the lease lapsed did not wake the reads that awaited it | reading the gate | `TestLeaseRenewedWithAnOldClockReadingStillWakesItsReaders` |
| After a plain crash, records of an abandoned branch could be taken for a gap, which marked a whole copy damaged and dropped its tail | seeded crashes of the keeper | `TestRepeatedCrashesLoseNothingAcknowledged` |
| A corrupt segment's removal was not synced, so after a power cut it condemned every copy a second time | seeded bit flips in the keeper's files | `TestFlippedBitOrLostFileNeverYieldsWrongKeys` |
| A connection whose parked command was then refused never read the rest of its pipeline | `benchmarks/operations resize`: a write that waited 60 s | `TestAPipelineBehindAParkedCommandIsAnswered` |
| Growing from 4 to 12 nodes started every fill at once, and healthy nodes were taken for failed | `benchmarks/operations resize` | the same |
| A joining node was given copies before it could answer, and a removed one exited with an error and at once | `benchmarks/operations resize` | `TestGrowingShrinkingAndRestartingGoUnnoticed` |
| A node that was cut off kept giving out its old map, so go-redis stayed with it | `benchmarks/operations deaf` | `TestGreyFailuresSettleAndStaySettled` |
| A node that the watchdog had silenced never ended the streams on its other workers | a planted hang | `TestAHungWorkerIsReportedAndFailedOver` |
| A node that went away in the same decision as a move kept its copies for good | reading the controller | `TestANodeGoesAwayDuringAMove` |
| A voter acted on Raft entries that a killed process had written but not synced, so a later power cut could take them back | reading the Raft file | `TestKillAtEveryPointOfAWriteThenAPowerCut` |
| Damage to the header of a journal batch over 8 MiB passed for a torn tail, and later batches stayed in the ring | reading the journal | `TestDamagedHeaderOfTheLargestBatchIsNotTakenForATornTail` |
| A restarted voter counted reports under a set of voters whose change it did not hold, so a leader could be elected without committed maps | simulator, family votes | `simulation.TestSample`, family votes |
| The founder's Raft file, damaged, fell back to the map in which it was the lone voter, and it forked the map | simulator | `simulation.TestScenarios` |
| The commit of a change of voters was not synced, so survivors of a crash could wait for ever for a removed node | simulator, family votes, and reading its trace | `simulation.TestScenarios` |
| Two voters whose elections had stalled restarted each other's canvass for ever | simulator, family votes | `simulation.TestSample`, family votes |
| A script that met a limit after a delete kept the delete and answered `OOM`, which means "not applied" | simulator | `command` eval tests, and `simulation.TestSample` |
| A handover whose successor restarted before the tail was saved blocked the admission that the tail needed, for ever | simulator | `simulation.TestScenarios` |
| An idle replication link to a machine that had lost power was kept for a minute, and held up a fill | simulator | `simulation.TestScenarios` |
| After a whole restart a node set its clock from two that disagreed, so one wrong clock expired keys early | simulator | `simulation.TestScenarios` |
| `PEXPIRE` to the same millisecond as the old deadline was not streamed, and did not end a `WATCH` | simulator | `simulation.TestSample` |
| A handover waited for a moment with no script running, so a pipeline of runaway scripts held it off for minutes | A move under 200 runaway scripts | `TestRunawayScriptsCannotHoldUpARoleChange` |
| Replicas applied a million-member record under the partition's lock, missed their heartbeats and were declared down | `ZUNIONSTORE` on real nodes | `TestHeavyCommandsDoNotStallOtherPartitions` |
| A watched `EXEC` could get `MOVED` or `TRYAGAIN`, which clients answer by resending it without the `WATCH` | Reading the session beside clients' retry rules | `TestRoleChangeAbortsAWatch` |
| A transaction was redirected only at `EXEC`, which rueidis then resent without `MULTI` | rueidis under a planned move | `TestClientsWorkThroughFailover` |
| A second `WAIT`, or one after `FLUSHALL`, counted replicas that were gone | Reading the session | `TestWaitAnswersTruthfully` |
| Commands deep in a pipeline ran after earlier ones had been refused, if the partition came back meanwhile | Reading the session | `TestPipelineKeepsItsOrderThroughAMove` |
| The server stopped reading from a client that was still sending a huge pipeline, and its 64 MiB reply buffer came with missed heartbeats | 200 MB of replies to one pipeline | `TestHugePipelinesComplete` |
| After a protocol error the connection was closed on unread input, whose reset can destroy the error | Reading the session | `TestBadInputGetsAClearErrorAndHarmsNoOtherConnection` |
| A wrong count of keys inside `MULTI` aborted the transaction; Redis queues it and runs the rest | The comparison with Valkey over the wire | `interop.TestRandomCommandsAgreeWithValkey` |
| A token could fall if a name was forgotten and claimed again within a millisecond | writing down that tokens only grow | `TestDeposedOwnerCannotMoveThePosition` |
| A checkpoint just after a rollback could leave only the last of the cut records in the journal, and a power cut then looked like a gap | 2,000 seeds of keeper crashes | `TestRepeatedCrashesLoseNothingAcknowledged`, seed 902 |
| A lone node that was restarted on another port never served again | Opening the kept data folder | `TestFoldersAndBackupsOfEveryFormatOpen` |
| `RESET` restarted the time allowed for logging in, so a stranger could stay for ever | Reading the session | `TestAConnectionCostsLittleUntilItAuthenticates` |
| Connections that never logged in could fill `max-connections` and keep users out | Listing the limits | `TestStrangersCannotKeepUsersOut` |
| Each connection could hold one unread reply of any size outside the buffer budget | Listing the limits | `TestUnreadRepliesShareOneBudget` |
| A restore that was run again could mix two backups of one history | Writing the restore | `TestRestoreRefusesDamageAndCarriesOnAfterFailures` |
| Partitions that waited for a restore reported failed role changes | Reading the deadline | `TestRestoreRefusesDamageAndCarriesOnAfterFailures` |
| Status counted a failover of 256 partitions as 64 role changes | Looking at the status page | `TestPageFollowsARealFailover` |
| One failure logged a line for each partition, and none for the controller's decision | Reading the logging | `TestAFailoverCanBeFollowedInLogsAndMetrics` |
| A saved write whose reply was still queued when its copy moved away held its connection for a second, and was called unknown | `benchmarks/operations resize`: a write that waited 4 s | `TestSavedWriteIsReportedAfterItsCopyIsRemoved` |
| After a split of 60 nodes, spare copies made every node a peer of every other, and the large side lost its controller | `benchmarks/operations split` | the same |
| Times lost their fraction of a second between nodes, so status listed role changes out of order | The browser test counting one failover | `TestPageFollowsARealFailover` |
| A node with a longer `failure-timeout` than its replicas held leases for longer than they waited, so it could answer stale reads while the setting was being changed | listing the limits of P6 | `TestLeaseIsNoLongerThanARestartWouldOutwait` |
| Holding the journal back after a rollback left that false gap possible once the journal was half full. Damage is now judged by the saved point, which cannot mislead | reading the fix | `TestRepeatedCrashesLoseNothingAcknowledged`, seed 902 |
| Status said healthy in a restarted voter's first second, when one more failure would have stopped role changes | simulator, holding a fault after the cluster had settled | `simulation.TestScenarios` |
| A node removed in the command in which it joined left its id free to be given out again | simulator | `simulation.TestScenarios` |
| The checker kept branches that a forced recovery had cut, and reported disagreement | simulator | the simulator's runs that lose data |
| A stopping active left the set in its handover, and could send clients to a successor that sent them back | `benchmarks/operations resize`: one `MOVED` reached go-redis's caller | `TestAStoppingActiveStaysAMemberUntilItsSuccessorKnows` |
| `baton init` and `baton restore` failed if a node was not listening yet, so the manual's own example of a restore was a race | following the manual | `TestCreateWaitsForANodeThatIsStarting` |
| `/readyz` passed while a restarted voter still abstained, so a rolling restart that waited for it could lose the majority | Review | `TestARestartedVoterIsReadyOnlyOnceItVotes` |
| A control message that could not be decoded closed its connection with no log line | Review | `TestAControlMessageThatCannotBeDecodedIsLoggedOnce` |
| `SCRIPT LOAD` compiled on the event loop: 56 ms for 256 KiB | Review | `TestCompilingALargeScriptDoesNotStallTheWorker` |
| A corrupt `identity` file stopped the node, though every other file is refilled | Review | `TestADamagedIdentityIsRestoredFromItsTwin` |
| A node that restarted with a lower `failure-timeout` outwaited only its new, shorter lease, so a cut-off active could answer stale reads | reviewing the fix for leases of different lengths | the scenario "the failure timeout is lowered on all but a cut-off active" |
| A down node could be removed while a set still needed it, so one more crash left the partition waiting for `baton recover` | the simulator, about one seed in 15,000 | `TestDownNodeIsNotRemovedUntilItsCopyIsReplaced` |
| With a `failure-timeout` over 3 s a silent node was still failed after 3 s, and over 24 s so were healthy ones | the trace of a scenario with a long timeout | `TestSilenceIsBorneForALongFailureTimeout` |
| The checker gave no verdict on a history with many doubtful writes in a trimmed gap | a simulator seed | `TestOneOfManyDoubtfulWritesIsFound` |
| The bench's fake cluster opened a stream at `START` from the present, so a consumer that reopened an empty partition saw a gap | CI on a busy machine | `bench.TestDoubtAndRefusalsAreNoViolation` |
| Test processes shared one built binary, so a restarted node could be another build | Reading `testcluster.Build` | None: builds are named after their contents |
| Valkey's `redis-benchmark` ends its default list with functions, which Baton lacks; the test had been finding Debian's | CI with its own tools first on `PATH` | `interop.TestCommandLineTools` |
| Status said healthy while a refilled copy was still marked as damaged on disk, so a restart and a second bad disk needed `baton recover` | the simulator, one seed in 47,000 | the scenario "the other disk is lost as soon as a damaged one looks mended" |
| Handovers ran in a closed loop, and dropping the old copy made the successor open twice | Splitting the pauses of `operations resize` | `TestHandOversGoInRoundsWithARestBetween`, `TestAStoppingActiveStaysAMemberUntilItsSuccessorKnows` |
| Older history that arrived after a trim was joined to the rest across a hole, so a stream could skip changes or crash its node | the simulator, one seed in 110,000 | `TestOlderHistoryIsTakenOnlyIfItMeetsThePieces` |
| When a hung lock stopped the control loop too, the workers left went on telling consumers that nothing was new, and gave out the old map | `TestAHungWorkerIsReportedAndFailedOver`, 3 runs in 10 | `TestTheWorkersLeftSendClientsAwayWhileTheControlLoopHangs` |
| A status waited 6 s for a node that had fallen silent after its `PING`, though others could answer | Looking for more of the last kind | `TestStatusDoesNotWaitForANodeThatFallsSilent` |
| Two slow nodes whose maps disagreed passed a consumer's stream back and forth, for as long as that lasted | Tracing `TestRoleChangesRaceStreamsAndBackfills` on one core | `TestSlowNodesWhoseMapsDisagreeDoNotPassAStreamBackAndForth` |
| A large record was copied under the partition's lock, which could cost a replica its heartbeats | Timing the lock in the heavy commands' test on two cores | `TestALargeRecordIsCopiedBeforeTheLockAndNotUnderIt` |
| Every node that does not vote stayed subscribed to the founder, which is also the controller | Counting each simulated node's packets | `TestAnIdleNodesCostsDoNotGrowWithTheCluster` |
| One late reply had a consumer fetch the whole map every 20 ms, which made more replies late | 128 nodes with 16,384 partitions | `TestOnlyWhatHasChangedIsFetched`, `TestASweepLooksOnlyAtRequestsInDoubt` |
| While a voter was being removed, it could help to elect and commit, so one bad disk could lose committed entries | the simulator, one seed of `votes` in 72,000 | `TestLeavingVoterCompletesNoMajority`, and the family `membership` |
| After a voter was added, a restarted node stopped asking the former voters too soon, so a term could have two leaders | Looking for more of the last kind | `TestRestartedVoterAsksTheFormerVotersUntilTheNextMapIsCommitted` |
| Status said settled while a new node was making its files, so `baton rebalance` could return before it had a role | reading the status | the scenario "a new node is slow to make its files" |
| A node that had just restarted gave an empty `CLUSTER SLOTS`, and go-redis then failed every command until its next refresh | `benchmarks/storms churn-race`, once it killed nodes | `TestCluster` |
| A map that was lost on its way to a node which shares no partition with its sender was not sent again until the map next changed | the simulator, `cluster` seed 601170 | the scenario "the map is lost on its way to a node that holds no copy" |
| A restarted node could refuse a write for want of a map and then redirect the read behind it, so go-redis sent them again out of order | `benchmarks/storms churn`, once it killed nodes | the scenario "a restarted node gets its map in the middle of a pipeline" |
| A long read dated its request for a lease from its own start, so the active could lose its lease and refuse the read | the test of heavy commands, once in 20 runs | `TestALongReadDoesNotLoseTheLease` |
| Workers paid 8 ms for each fresh huge page of the Go heap, and of a new chunk of keys, under a partition's lock | `benchmarks/longlived pauses`, with a trace and a kernel profile | `TestWarmPagesAreResidentUntilTheyAreGivenBack`, `TestWarmMapsTheNextChunkBeforeItIsNeeded` |
| Trims in a row held the journal's write and then its sync, for up to 9 ms each | a trace of `benchmarks/longlived pauses` | its `trims` case |
| On a crowded machine, heartbeats waited for locks whose holders had lost their core, so live nodes were failed over | eight nodes to a two-core machine, and a runtime trace | `TestHeartbeatsDoNotWaitForAWorkerThatHasLostItsCore` |
| A repeated refusal could turn from `MOVED` to `CLUSTERDOWN` in the middle of a pipeline, and go-redis resends only the first kind | reading the session beside go-redis | the scenario "the active dies in the middle of a pipeline that is being redirected to it" |
| A lost write got `TRYAGAIN` while the reads behind it got `MOVED` or were answered, so they overtook it | the same | the scenario "a write is lost, and reads have run behind it" |
| A read that had no lease got `MOVED` though the write behind it was saved, so it saw that write when it was sent again | the same | the two scenarios "a read has no lease, and …" |
| A consumer that was behind held 4 MiB of every node, and the indexer made one batch of it all: 6.8 GB on 60 nodes | the fleet, where its machine ran out of memory | `TestNodesShareOneBudgetForBytesAndReplies` |
| A voter whose old map named only voters that had since been removed never asked the others for a newer one, and stayed down | the simulator, in one seed of 5,400 | the scenario "an old disk names no voter that is left" |
| The same happened if the old map took the one voter that was left for failed, and the removed ones shared no partition with it | reviewing the fix for that | the scenario "an old disk takes the one voter that is left for failed" |
| A successor whose clock was ahead ended holds early by the difference: two of 2 s were over 50 ms short | the on-sale on 60 machines, as a restarted zone took its roles back | `TestSuccessorsWhoseClocksAreAheadEndNoHoldEarly` |
| On 1,000 nodes, a status after a quiet spell dialled them all at once, and showed most as down | the fleet | `TestACensusAsksFewNodesAtOnceAndEndsOnce` |
| At 1,000 nodes a tenth of the machines coming back unseated twelve controllers, and writes waited 12 s | the fleet, and then the simulator once [packets cost time](controller-traffic.md) | `TestTheControllerKeepsUpOnASlowNetwork` |
| Each large decision counted as a pause of the controller, and began every trial again. A tenth of 1,000 nodes waited up to 9 s to be failed over | the fleet | `TestNodesAccusedDuringACommandAreJudgedInTheNext` |
| The watchdog took the founder's long round of a thousand joins for a hang | the fleet | `TestEachTaskOfARoundIsProgress` |
| A write that the load had given up on was delivered after a cut healed, and timed as a stream's wait of 16 s | the fleet, and then that partition's history | `TestAClosedConnectionIsReset` |
| A request to join was held up in the network while its node joined another way and was removed. It then added a node that never came | the simulator, in one seed of 102,300 | `TestALateRequestToJoinDoesNotBringBackARemovedNode` |
| `FLUSHALL`, `SCAN` and the like ran behind a command that was refused, and commands ran behind them when they were. A flush that was sent again then deleted a later, acknowledged write | reading the session | the scenarios that name a sweep |
| On a hung node those commands, `INFO` and the metrics waited for the hung worker's lock, or for 4 s | the same | `TestTheWorkersLeftSendClientsAwayWhileTheControlLoopHangs`, `TestAHungWorkerIsReportedAndFailedOver` |
| `WAIT` was not run again when its write was saved if the client had replies unread, and so stalled its pipeline for up to 4 s | the same | the scenario "a command waits for a write, and its client reads nothing until it has sent all" |
| At 1,000 nodes a consumer and the load generator [filled their network with maps](consumer-failover.md#a-thousand-nodes-the-alarm-fed-itself) after a fault, and streams waited 35 s | the fleet, and then mock nodes behind a slow router | `TestOnlyWhatHasChangedIsFetched`, `TestSlowAnswersDoNotPileUp`, `TestAPollDoesNotGrowWithTheNodesInDoubt` |
| After a power cut the load generator waited on dead connections until TCP retransmitted | the fleet | `TestAConnectionIsStrandedOnlyOnceItsNodeAnswersAnother` |
| A command spent 100 ms on each dead address in its list, and a backup waited for as long as its given addresses were cut off | reading the clients | `TestManyFrozenNeighboursCostLittle`, `TestAWidenedClientOutlastsItsAddresses` |
| On [overloaded machines](overload.md) live nodes were failed over, and actives whose leases came late said `CLUSTERDOWN` | the fleet, and then namespaces behind slow relays | `TestOverloadChangesNoRoles`, `TestAnOverloadedActiveServesOnLateLeases`, `TestANodeThatHearsNobodyIsSlowToAccuse`, `TestLinksGatherWritesWhenPacketsAreScarce` |
| A deposed active that followed its successor before it had the map said `CLUSTERDOWN`, and not `MOVED` | the pipeline scenarios, with more seeds | `TestADeposedActiveNamesItsSuccessorBeforeItHasTheMap` |
| The load generator's table of descriptors grew as it dialled, which [looked like a stall of a new node](pauses.md#a-new-nodes-stall-was-the-loads) | `perf trace` | `longlived pauses` |
| A batch whose filter matched nothing could read on through gigabytes of history before it was sent | reading the code | `TestABatchEndsThoughItsFilterDropsEverything` |
| One copy that could not take a snapshot made a trim [drop all the other copies' history](trimming.md#a-copy-that-pins-its-segments), so live consumers were rolled back | the independent check, on 144 nodes under rapid faults | `TestABusyCopyCostsTheOthersNoHistory` |
| The waits of pipelined stream requests added up, to 5.4 s | the same | `TestAPipelineOfStreamRequestsSharesOneDeadline` |
| With a `failure-timeout` of many seconds, a role change's deadline was looked at only with each heartbeat, so its failure was reported late | a scenario, built without the `invariants` tag | `TestARoleChangeFailsInTimeThoughHeartbeatsAreRare` |
| A voter lost its disk while a removal waited for its vote. The controller could commit nothing without it, and it could not join again without the controller, for good | the simulator, seed 6034677 | `TestScenarios` |
| A deposed controller had the same turn to stand as its successor. Where each needed the other's vote, they split the votes for ever | the simulator, seed 7108999 | `TestVotersThatShareATurnDoNotSplitTheVotesForEver` |
| A node that was removed while still joining could be given its old id by a node with an old map, and leave its new one in the map | the simulator, seed 7060331 | `TestScenarios` |
| A copy whose snapshot was newer than its last checkpoint [lost all its history](trimming.md#a-restart-that-forgot-the-history) at a restart | the independent check, on 144 nodes under rapid faults | `TestARestartAfterASnapshotKeepsTheHistory`, `TestRepeatedCrashesCostNoHistory` |
| A member that was dropped removed its copy, and was never asked for [history that the others still lacked](missing-history.md#donors). Consumers were told `trimmed` | the simulator, seed 2174 at 0f65e4d | the scenarios "a moved copy wins a recovery without its history" and "a healed partition's only whole copy is drained, and its node stops" |
| A voter was removed just as two others moved. The controller could commit nothing, stayed in office on the leaver's heartbeats, and its old map barred both from their new addresses, for good | the simulator, seed 121160 at 83c41d8 | `TestALeaderStepsDownIfOnlyTheLeavingVoterCompletesItsMajority` |
| The end of an epoch woke all who awaited its frames, once. A link among them did not report its sync until the next packet came | reading the frames | `TestALinkIsWokenWhenItsFrameIsSyncedThoughAnEpochEndedMeanwhile` |
| A script that ended after its active had been cut off and lost its lease waited on its frame with no deadline | reading the gate | `TestALongWriteThatEndsAfterTheLeaseIsLostIsAnswered` |
| A copy that followed an active before it had that epoch's map asked only the nodes of its old one for history, and gave it up when they refused | the simulator, in a search for a planted bug | `TestHistoryIsNotGivenUpByAMapOlderThanTheCopysEpoch` |
| A dead copy was never removed once its node's map had come whole, or if it was filled in an epoch whose map the node skipped | the simulator's [search of the disks](history-age.md) | `TestADeadCopyIsRemovedUnderAMapThatCameWhole`; the second only by seeds with a limit on age |
| A right that a user gained at a reload never reached a gateway's open links | reading the reload | `TestAReloadChangesRightsAndLimits` |
| A run of `baton follow` for database 0 dropped the other databases' positions from its file | reading the position file | `TestRunForDatabase0KeepsTheOtherDatabasesPositions` |
| A database whose writes each deleted a large collection was never held to its memory limit | reading the store | `TestALimitHoldsThoughEveryWriteLeavesSomethingToFree` |
| A user that was limited to some databases could neither forget its consumer nor use the way back | reading the two features together | `TestAUserReachesOnlyItsOwnDatabases`, `TestMovingWithUsersAndTLS` |
| `PUBSUB CHANNELS` and `PUBLISH` did work on an event loop that grew with the number of topics, and long patterns took 27 times the memory that was counted | reading the hub | `TestWorkOnManyTopicsLeavesTheWorker`, `TestTheQuotaBoundsWhatLongPatternsTake` |
