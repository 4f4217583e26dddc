# A new controller started a dead node's `rebuild-after` again

**Found by** an independent tester of long runs (a model).

**How it showed.** With `rebuild-after` at 15 s and a restart of the controller after 12, copies were rebuilt after 27 s. With a restart every 10 s they never were.

**Cause.** Only the controller knew since when a node had been down, or slow.

**Fix.** Every voter notes when its own map first showed that, and reports the nodes whose time is up. A time in the map would have been simpler,
but after a long stop of the whole cluster it would give up the nodes that were stopped first, seconds before they came back.

**Test.** `TestANewControllerDoesNotStartTheGracePeriodAgain`.

**Cost.** Reports have one more field.

**Nodes that are up.** The count for one that stays cut off, or keeps failing and returning, still began again, since no map shows those. Its peers now report it once that has lasted for the grace period.
A new controller still sees the cut, or three more failures, for itself. `TestANewControllerDoesNotStartTheCountAgainForANodeThatIsUp` shows it.
