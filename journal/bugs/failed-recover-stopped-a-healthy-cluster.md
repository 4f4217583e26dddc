# A `baton recover` that failed stopped a healthy cluster later

**Found by** an independent tester of the fixes to recovery (a model). It came with [lines of maps](../lines-of-maps.md), and was never released.

**How it showed.** `recover` reached only a restarted node that was cut off, and told it to vote. When the cut healed, every partition of the healthy majority stopped.

**Cause.** The doubt spread with every message, so a leader that had been elected properly started a new line.

**Fix.** Only a leader that counted a doubted vote does. A doubted voter goes on asking for its reports, and rejoins in the ordinary way once it has them or hears from a leader.
`recover` also forces no vote while too few voters answer to elect anybody.

**Tests.** `TestForcedVoteThatElectsNobodyLeavesNoDoubt`, `TestRecoverForcesNoVoteWithoutAMajority`.

**Cost.** None.
