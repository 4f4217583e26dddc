# A name that went from a restore back to the original got no rollback

**Found by** an independent tester of consumers (a model).

**How it showed.** A restore was given up for the original's folders under a running `follow --name`. Its sink ended without the original's last 20 keys, and with the restore's 5.

**Cause.** Only the cluster decided whether a name was rewound, and the original had lost nothing.

**Fix** (`changes/foreign.go`). A process that changes clusters claims every partition with `REWIND`. That stores the mark that an unfinished snapshot leaves, so whoever owns the partition next is rewound. A gateway's cursor names its cluster, and names none of them until every partition has the mark. Nodes of v0.4.0 refuse the option, and there the process takes a snapshot at its own next claim.

A first fix had only that note, for the process's own partitions. Its tester (a model) showed that it missed `CHANGES.CONSUME`, and the partitions that a process takes over.

**Tests.** `TestANameThatGoesOverToAClusterWithNoLossIsRewound`, `TestACursorFromARestoreThatWasGivenUpRewindsItsName`, `TestAProcessThatReturnsToTheOriginalRewindsTheOthersSharesToo`.

**Cost.** After a restore, each process that goes over can cause one needless rollback of each partition.

**What remains, and why no fix exists.** Take two runs. In both, the consumer and the original stop, and later start from their own files. In one, a restore ran meanwhile and fed the sink. A named process keeps no file, so every file and every message is the same in both runs. One run needs a rollback, and the other is promised none. `e2e/known/consumers/name_returns_to_the_original_unrewound.py` shows it.
