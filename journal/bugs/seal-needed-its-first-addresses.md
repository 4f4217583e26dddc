# An import could not seal once the nodes in its `--addr` had gone

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The import outlived that node, and then failed at the cutover, with the applications stopped.

**Cause.** It read the streams' positions from the addresses of its start, though it tracked the nodes for all else.

**Fix.** It reads them from the tracked nodes, as does the way back when it opens a second reader.

**Test.** `TestAnImportSealsAfterTheNodeThatItWasGivenHasGone`.

**Cost.** None.
