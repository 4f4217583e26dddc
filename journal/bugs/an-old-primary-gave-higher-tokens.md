# An old primary's tokens beat its successor's

**Found by** an independent tester of the standby (a model).

**Symptom.** A process of a named consumer restarted beside an old primary that was not yet fenced. Its tokens were the higher, so the shared sink took the given-up writes, and ignored the new primary for good.

**Cause.** Tokens came from the clock alone.

**Fix.** While a cluster has a standby, the clock counts for a new owner's token only up to the standby's last mark. Past that, tokens rise by one. A promoted standby's first claims go by its clock, which is later. A claim after a restore or a forced recovery still goes by the clock, since the log may lack earlier tokens.

**Not chosen.** Adding a lead for each promotion. A cluster that is restored from an earlier backup cannot know of that lead, and the sink would ignore it instead.

**What remains.** A name that is first created in both regions after the promotion goes by the clock in each, as a consumer with no name does.

**Test.** `TestAPromotedStandbysOwnerBeatsLaterOnesOfTheFormerPrimary`.

**Cost.** None.
