# After a restore, a name was rewound forwards, or fed by a deposed process

**Found by** an independent tester of streams and sinks (a model).

**How it showed.** Monday's backup was restored, and then Tuesday's. The name was told to roll back to a sequence that its sink had never reached, and never got Tuesday's writes. In another case a frozen process woke after a restore, and its old token was good again. The sink ignored its lines, and it committed them.

**Cause.** A name's position and owner are stored in the partition, and go back with it. They say nothing of what the sink has taken since.

**Fix.** After a restore or a forced recovery, a claim is rewound to 0, and a token from before then is refused as deposed.

**Test.** `TestLossIsToldThoughItsEpochNeverOpened`, `TestALossDeposesTheOwner`, `TestASinkThatFollowsTheManualEndsEqualToTheCluster`. The tests that expected a name to keep its position, or to go on under its token, require the rollback to 0 instead.

**Cost.** After such a loss, a name gets all of each affected partition again, even if its sink was right.
