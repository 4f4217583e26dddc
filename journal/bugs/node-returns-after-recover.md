# A node that returned after `baton recover` split the map, or erased what was kept

**Found by** two independent testers (models).

**How it showed.** After a forced vote, a missing node came back with its own disk. It kept another map under the same controller, was never refilled, and took partitions down once it was elected.
Some writes from after the recovery were lost. In the other case a paused member resumed after a forced recovery, and the new active was killed during its refill. It won the failover with a tenth of the keys.

**Cause.** Nothing fenced what came before. The forced voters committed new entries at indexes where the missing one had others, and its epochs were higher than theirs.
And a forced recovery left the silent members in the set under their boot ids, so they counted as holding every saved write.

**Fix.** A forced vote starts a [new line of maps](../lines-of-maps.md). A forced recovery turns all members but the winner into placeholders, which are never live and whose answers make no recovery.
Leaving them out of the set would have broken the rule that a set keeps its least size.

**Tests.** `TestVoterThatReturnsAfterAForcedVoteGivesUpItsLog`, `TestANodeThatReturnsAfterRecoverFollowsTheOthers`, `TestMembersFromBeforeAForcedRecoveryCountForNothing`, `TestAfterARenewalOnlyAnOperatorRecovers`.
One row of `TestRecoveryPolicy` expected the old boot ids, and expects placeholders.

**Cost.** See the design. The map and the voters' messages have new optional fields.
