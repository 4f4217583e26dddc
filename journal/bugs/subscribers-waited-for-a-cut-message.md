# A healthy cluster closed new subscribers

**Found by** an independent tester of streams (a model), at 4f054195. v0.4.1 does not have it.

**How it showed.** A node lost unsaved messages, and became the active again. Once a subscriber had left, its gateway's `SUBSCRIBE`s to that partition were closed after a timeout.

**Cause.** A subscriber that leaves must first hear the last message that counted it. A cut of the log left the index of that message past the log's end, so the wait lasted until the log had grown that far.

**Fix.** A cut lowers that index. The other tables' leftovers only make them do more work.

**Test.** `TestSubscriptionsAreAnsweredAfterUnsavedMessagesWereCut`.
