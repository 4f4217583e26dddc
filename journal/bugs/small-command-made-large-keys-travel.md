# A small command made a transaction's large keys travel

**Found by** an independent tester of transactions across partitions (a model).

**How it showed.** `RPUSH` on two lists of 40 MB, and one `DEL` of two absent keys in the same partitions, failed as over 32 MiB.

**Cause.** One command across partitions made all of those partitions' keys travel.

**Fix.** That is decided for each key. `DEL`, `UNLINK`, `EXISTS`, `TOUCH`, `MGET` and `MSET` run in pieces where their keys are, so they make no value travel.

**Test.** `TestOnlyTheValuesThatACommandJoinsTravel`.

**Cost.** None that is known. The message is unchanged: a lender sends the keys that no tried command uses. An older one sends them all, as before.

**A second reader** (a model) found that a lender's stream then had all its tried changes before those that the home had made. Both now note where each command's changes begin, and the home merges them (`TestAPartHasItsChangesInTheOrderOfTheirCommands`). With an older lender the tried ones still come first.
