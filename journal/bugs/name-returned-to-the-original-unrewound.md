# A name that went from a restore back to the original got no rollback

**Found by** an independent tester of consumers (a model).

**How it showed.** A restore was given up for the original's folders under a running `follow --name`. Its sink ended without the original's last 20 keys, and with the restore's 5.

**Cause.** Only the cluster decided whether a name was rewound, and the original had lost nothing.

**Fix** (`changes/foreign.go`). A process that changes clusters claims every partition with `REWIND`. That stores the mark that an unfinished snapshot leaves, so whoever owns the partition next is rewound. A gateway's cursor names its cluster, and names none of them until every partition has the mark. Nodes of v0.4.0 refuse the option, and there the process takes a snapshot at its own next claim.

A first fix had only that note, for the process's own partitions. Its tester (a model) showed that it missed `CHANGES.CONSUME`, and the partitions that a process takes over.

**Tests.** `TestANameThatGoesOverToAClusterWithNoLossIsRewound`, `TestACursorFromARestoreThatWasGivenUpRewindsItsName`, `TestAProcessThatReturnsToTheOriginalRewindsTheOthersSharesToo`.

**Cost.** After a restore, each process that goes over can cause one needless rollback of each partition.

**What remains, and why no fix exists.** Take two runs. In both, the consumer and the original stop, and later start from their own files. In one, a restore ran meanwhile and fed the sink. A named process keeps no file, so every file and every message is the same in both runs. One run needs a rollback, and the other is promised none. `e2e/known/consumers/name_returns_to_the_original_unrewound.py` shows it.

**Nor can a new process wait for an old one.** A tester of the core (a model) started a second process just as the original came back. It delivered from the original's last commit, past a gap, until the first went over and rewound the name.
Take two runs again. In both, the original stops, the first process freezes, the original starts from its files, and a second process starts. In one, a restore fed the sink before the freeze. Only the frozen process and the sink know of that. The first sends nothing, and a sink tells nothing of what it holds, so the original and the second process see the same in both runs.
In the run with no restore, the second process is promised the partitions after 3 s, with no rollback, and the first may never wake. So it delivers in both. `e2e/known/new_process_skips_after_a_restore_is_given_up.py` shows it.
A first process that is not frozen leaves the same gap for as long as it takes to go over. Holding every name back after each restart of a whole cluster would narrow that, but no wait closes it.

A second reader (a model) checked both proofs, and found no gap. Both rest on a name keeping nothing outside the cluster. With a position file the first case holds, as its control shows.
