# A long script gave another client's transaction `UNKNOWN`, by way of its message

**Found by** the tests of [surges of messages](messages-passed-no-window.md). The second cause was found by reading.

**How it showed.** With no fault, a transaction that published got "UNKNOWN The command was saved", while a script ran for 3 s.

**Cause.** A saved transaction can be neither refused nor acknowledged until its message is saved too. The message waited for its home's keys, though it needs none. And the gateway's question about it waited behind a script that had followed the transaction in its own partition.

**Fix.** A home logs such a message while a long command has its keys. A node that hands requests back first answers those questions among them whose mail is settled. No format changes.

**Tests.** `TestATransactionsMessagePassesALongScriptAtItsHome` and `TestATransactionLearnsOfItsMessageDuringALongScriptThatFollowsIt`.

**Cost.** None is known. Until an upgrade from v0.3.0 is finished, gateways post such messages themselves, and those still wait.

**Still open.** An independent tester of the clients (a model) found another way. A direct client's `PUBLISH` has no stamp, so it waits for the script, and its node's mail waits behind it in the courier's queue (`TestKnownIssueMailWaitsBehindADirectMessageThatWaitsForAScript`). There was no time to try a separate queue for mail.
