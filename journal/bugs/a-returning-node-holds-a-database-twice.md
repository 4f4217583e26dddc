# A returning node held a database twice

**Found by** an independent tester of large data (a model). Three nodes were 85% full with database 1, and one returned after its history was trimmed. It took 3,650 MiB with a limit of 2,048, and 342 writes to database 0 got `OOM` over 5 s.

**Cause.** A refill built the new copy beside the old one, which lived until the swap. The plan counts one copy. A standby that loads again did the same.

**Fix** (`replica/keeper/install.go`). Once holding both takes more than the room that is left, the new keys are freed, and the rest goes to the file alone. When that is whole and in place, the old keys are freed and the file is loaded. So the node has one whole copy on its disk at every moment, and nothing is fetched twice. It goes on reporting the old size meanwhile, or the plan would take the copy from a node that is 97% full.

The tester's script held in three runs of three, with no write refused and 2,069 MiB at most. With every replacement forced through its file, 400 simulated seeds passed, and so did the tests of restores and standbys.

**Tried first:** deleting the old copy and starting again. That left `baton recover` nothing on that node until the refill ended, so it could not be done for a member of the set or a standby's active.

**Tests.** `TestAReturningNodeHoldsADatabaseTwiceOnlyIfItHasTheRoom` failed without the fix. `TestANodeWithNoRoomForTwoCopiesAlwaysHasOneOnItsDisk` cuts the power in each phase.

**Cost.** Such a refill reads its file once more, and the copy answers no recovery meanwhile. If that read fails, the node stops, as it does when the file cannot be put in place. A source gives up its pin on the later records after a minute of silence, so a load that takes longer can meet a trim, and be fetched again.
