# A deposed active told a gateway that messages were lost

**Found by** the simulator, in seed 12 of the family `messages`, during work on [cut links](cut-link-stopped-messages.md).

**How it showed.** A gateway closed its subscribers, though nothing was lost.

**Cause.** The gateway had a place in the successor's log, and asked a deposed active to go on from there. That node did not know the branch, took it for one that a restore had given up, and answered `lost` at once.

**Fix.** `lost` waits for the gate of a read, whatever its reason. A deposed active's gate never opens, so it answers `retry`. Meanwhile the listener is told nothing under that tag.

**The same elsewhere.** These verdicts were read, and each has its gate already: a stream's rollback and its errors, a consumer's refused update, a request id that is gone, a skip, a pause's mark and a lender's inquiry. Settled mail needs none.

**Test.** `TestOnlyTheTrueActiveSaysThatAPlaceIsLost`.

**Cost.** A true `lost` comes one roll call later.
