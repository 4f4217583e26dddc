# A name that went from a restore back to the original got no rollback

**Found by** an independent tester of consumers (a model).

**How it showed.** A restore was given up for the original's folders under a running `follow --name`. Its sink ended without the original's last 20 keys, and with the restore's 5.

**Cause.** Only the cluster decided whether a name was rewound, and the original had lost nothing.

**Fix.** A process remembers the partitions that it owned in a cluster that it has left. If its next claim of one is not rewound, it rolls back to 0 and takes a snapshot.

**Test.** `TestANameThatGoesOverToAClusterWithNoLossIsRewound`.

**Cost.** At most one needless snapshot for each partition after a restore.

**What remains.** A process that is stopped during the switch knows nothing of the restore, and nor does the original, which holds all of a name's state. So nothing can tell that run from one with no restore. `e2e/known/consumers/name_returns_to_the_original_unrewound.py` shows it.

A tester of this fix (a model) found two more ways, which are open. A gateway makes a new consumer for `CHANGES.CONSUME` when the cluster changes, and the cursor names no cluster. A process that takes over another's partitions after the switch has no note of those. Rewinding them all would also rewind takeovers long after a plain restore.
