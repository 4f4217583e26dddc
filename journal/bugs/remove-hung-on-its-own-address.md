# `baton remove` hung when it was given the node's own address

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The node was removed and exited, and the command printed "no node answers" for ever.

**Cause.** The commands that wait polled only the addresses that they were given.

**Fix.** They learn more from their first status, and keep to that cluster. A removal that is sent again, because its answer was lost with the node, counts as done if the node is gone.

**Tests.** `TestRemoveOutlastsTheOnlyAddressThatItWasGiven`, `TestConversations/a removal whose answer was lost`.

**Cost.** None.
