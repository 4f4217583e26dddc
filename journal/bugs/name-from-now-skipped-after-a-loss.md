# A name with `From: Now` skipped writes after a restore or a recovery

**Found by** an independent tester of this round's fixes to the tools (a model).

**How it showed.** A follower ran through `baton recover`, and never got 92 of 1,500 writes that were confirmed afterwards. Another was stopped during the restore of a backup older than its name, and got none of the next 200.

**Cause.** The name's record was lost with the data, so it took a new "now".

**Fix.** A running process has stored its start when it joined, so it takes a missing position for a loss and goes from 0. For one that joins, the node cannot tell a lost name from a new one, and starts it at the loss.

**What remains.** Once the history from the loss is trimmed, a lost name that was stopped until then takes a new "now", and is only told to roll back. A snapshot in that case would go to every new name on a cluster that was ever restored, for good.

**Test.** `TestANameThatALossMayHaveTakenStartsAtThatLoss`, `TestNameFromNowMissesNoWriteAfterARestoreThatLostIt`.

**Cost.** Until that trim, a name that really is new also gets the changes since the loss. The manual says how to pass over them.
