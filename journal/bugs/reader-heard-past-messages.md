# A user with only `read` heard past messages

**Found by** an independent tester of users and limits (a model).

**How it showed.** It sent `LISTEN.FROM` with the start of a log, and got a message from before it had connected.

**Cause.** A hub took any place that a listener named.

**Fix.** A node remembers the earliest place that it has given each user in each log, and answers `lost` to an earlier one unless the user has `streams`. A former active's places are taken on trust, but only from a user who had listened at this node by a minute after the role change.

**Tests.** `TestPastMessagesAreOnlyForUsersWhoMayFollowChanges`. The two beside it show that a reader's subscribers still miss nothing.

**Cost.** If none of such a user's gateways reaches a node between its start and a minute after it becomes an active, that user's subscribers are closed when they come back, unless the log shows that they have missed nothing. Before, they caught up.

**What is left** is a user who is within that trust, which is any that was listening before a role change. Take two runs. In the first, a user's gateway listens at an active, which saves a message and dies before it pushes it. In the second nobody listens. Listening is not logged, so the new active has the same data in both, and it gets the same `LISTEN.FROM`. The first run's subscriber is promised the message.
Places that nodes sign would tell the runs apart. But a gateway of v0.4.0 carries no signature and must be served at format level 4, and any user can pass for one. So that needs a new level. `TestKnownIssueAReaderHearsPastMessagesAfterARoleChange` shows it.
