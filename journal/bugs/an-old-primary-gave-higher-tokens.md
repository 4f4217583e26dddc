# An old primary's tokens beat its successor's

**Found by** an independent tester of the standby (a model).

**Symptom.** A process of a named consumer restarted beside an old primary that was not yet fenced. Its tokens were the higher, so the shared sink took the given-up writes, and ignored the new primary for good.

**Cause.** Tokens came from the clock alone.

**Fix.** While a cluster has a standby, the clock counts for a new owner's token only up to the standby's last mark. Past that, tokens rise by one. A promoted standby's first claims go by its clock, which is later. A claim after a restore or a forced recovery still goes by the clock, since the log may lack earlier tokens.

**Not chosen.** Adding a lead for each promotion. A cluster that is restored from an earlier backup cannot know of that lead, and the sink would ignore it instead.

**New names** went by the clock in both regions at first, and so did every first claim on a cluster that had itself been promoted. Both now keep to the mark. A promotion hides no higher token, since the former primary kept to the same rule.

**A torn promotion** leaves some partitions with no log, so their tokens have only the clock. An independent tester (a model) showed that a loading standby whose clocks were a minute behind then gave lower ones. It now steps to the primary's time while it loads, and not only at its marks.

**What remains.** A consumer with no name goes by the clock. So does a name in a database that the old primary first uses after the promotion: that log has no mark, and a token from before the database began could be below those of a cluster that fed the sink earlier.

**Tests.** `TestAPromotedStandbysOwnerBeatsLaterOnesOfTheFormerPrimary`, `TestANameThatIsNewInBothRegionsHasItsHigherTokenInThePromotedOne`, `TestAPromotedClusterWithAStandbyGivesNoTokenFromAfterItsMark` and `TestALoadingStandbyStepsToThePrimarysTimeToo`.

**Cost.** Each round of loading compares the clocks twice.
