# A role change at the finish of an upgrade closed subscribers

**Found by** an independent tester of streams (a model), at 4f054195.

**How it showed.** A node was killed just as the cluster rose to format level 5. Its gateway closed the subscribers whose user may not follow changes.

**Cause.** From level 5 such a user needs a pass to resume at a new active. Nodes asked for one at once, before a gateway could have been given any.

**Fix.** A node that has seen the level rise keeps level 4's rule for a minute.

**Tests.** `TestAReaderOutlastsARoleChangeAtTheFinishOfAnUpgrade`. `TestAPastPlaceNeedsAPassAMinuteAfterAnUpgrade` checks that the trust ends.

**Cost.** For that minute a user can still read past messages of its own channels, as at level 4. A node that has restarted since the finish cannot tell when that was, and asks for a pass.
