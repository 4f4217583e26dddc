# After a loss, a takeover started a name from its own "now"

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** Two processes of a `--from now` name ran through a recovery that lost the name in one partition. Its owner was then frozen, and 252 of 400 confirmed writes reached neither. Each later gave an `expire` for a key that the sink had never held.

**Cause.** A lost name's claim has no branch, so the commit of its rollback had none either. That cleared `rewound` and stored no position, so until the next commit a new owner took the name for a new one.

**Fix.** A commit of sequence 0 with no branch stores the partition's first branch. The node does that, so it holds for any client that commits what its claim told it.

**Test.** `TestACommitOfALostNamesRollbackStoresAPosition`.

**Cost.** None.
