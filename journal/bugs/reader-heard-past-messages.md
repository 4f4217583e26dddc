# A user with only `read` heard past messages

**Found by** an independent tester of users and limits (a model).

**How it showed.** It sent `LISTEN.FROM` with the start of a log, and got a message from before it had connected.

**Cause.** A hub took any place that a listener named.

**Fix.** A node remembers the earliest place that it has given each user in each log, and answers `lost` to an earlier one unless the user has `streams`. A former active's places are taken on trust, but only from a user who had listened at this node by a minute after the role change.

**Tests.** `TestPastMessagesAreOnlyForUsersWhoMayFollowChanges`. The two beside it show that a reader's subscribers still miss nothing.

**Cost.** If none of such a user's gateways reaches a node between its start and a minute after it becomes an active, that user's subscribers are closed when they come back, unless the log shows that they have missed nothing. Before, they caught up.

**What that left** was a user who is within that trust, which is any that was listening before a role change. Take two runs. In the first, a user's gateway listens at an active, which saves a message and dies before it pushes it. In the second nobody listens. Listening is not logged, so the new active has the same data in both, and it gets the same `LISTEN.FROM`. The first run's subscriber is promised the message.

## Passes

Places that nodes sign tell the runs apart. From format level 5, each `at` brings a **pass**: its record, and a signature of that, the partition and the user. A gateway shows its last one when it goes on elsewhere, and hands it over with a subscriber. Nothing is taken on trust any more. Level 4 keeps the rule above, since its gateways may carry no passes.

A subscriber of a database that has never been used is owed all of its log, and no active exists to sign for that. So its gateway asks any node, with `LISTEN.UNUSED`, before the subscription is answered.

| Also considered | Verdict |
|---|---|
| Sign with the cluster's secret | It may be missing, is replaced in three steps that do not overlap, and on loopback is an administrator's password, which a pass would let a reader guess at leisure. The seed of the stores' hash is random, lasts, and is already secret. |
| One pass for all partitions, with a time | Simpler, but a wrong clock would close subscribers, or drop their messages. |
| Hide the signature in the branch's id, which old gateways carry | The branch, the record and a signature do not fit in 64 bits. |

**Tests.** `TestAReaderHearsNoPastMessageAfterARoleChange`, `TestOnlyAnUnusedDatabaseGivesAPassForAllOfItsLog`, `TestAReadersPassGoesWithItThroughAHandover`, and the planted bug `pass-is-not-checked`.

**Cost.** One HMAC for each `at`. A pass does not expire, so a user who once listened can hear what it would have heard by staying. A reader's subscribers are closed if a role change comes in the two seconds after the level rises, before their first pass, and they may have missed a message.
