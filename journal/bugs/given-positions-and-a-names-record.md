# Given positions and a name's record disagreed in three more ways

**Found by** an independent tester of the fixes to consumers (a model).

**How it showed.** A new name with `From: Now` and `Positions` ran again without them, and its sink lacked 78 of 100 keys. After a restore, a sink that had 30 keys before it took a name was rolled back to 0 and resumed at 30. After two restores that lost a running name, it was rolled forwards to the positions of its start. The first two came with the change that decides in one place where a name resumes.

**Cause.** No start was stored where a position was given, until an event was acknowledged. A rewind assumed that a sink has nothing from before its name's "now". A given position was believed whenever the name stored none, even at a later claim.

**Fix.** A given position is committed as the name's start before `Follow` returns. A rewind to a "now" becomes a snapshot if the sink has given a position. A name that has been lost resumes from a given position only if the partition can have had no earlier owner.

**Test.** `TestAGivenPositionIsANewNamesStart`, `TestARewindGivesBackWhatTheSinkHadBeforeItsName` and `TestANameThatIsLostDoesNotGoBackToThePositionsOfItsStart`.

**Cost.** Several processes that begin a new name with positions, in a cluster that has had a loss, are rewound needlessly.
