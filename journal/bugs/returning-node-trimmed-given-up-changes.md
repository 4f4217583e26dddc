# A returning node trimmed given-up changes before it set them aside

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With `history-age`, a set was paused and given up. It woke, and its orphans had none of the 200 changes.

**Cause.** Trims did not wait to learn of a recovery. A copy that was set aside twice also had its file replaced, by one that could hold less.

**Fix.** A copy holds its history until it has been vetted by a map that has this boot, and whenever the node has no permit. Only a full disk overrules that. A whole orphan's file is not written again. Format level 3 has no permits, so there a node with `history-age` holds it until it has had a controller for 2.5 s with no pause.

**Test.** `TestHistoryIsNotTrimmedForItsAgeBeforeItIsSetAside`, and the same `AtLevel3`.

**Cost.** A node that is cut off from the voters trims nothing for age or budget until it is back. The limit on age never covered such a node.
