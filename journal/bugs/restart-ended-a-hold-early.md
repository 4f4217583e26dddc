# A restart of all members ended a hold early

**Found by** a reading of the journal (by a model), and then shown on real processes.

**How it showed.** Moves had left a partition 207 ms behind its node's clock. After a restart of all nodes, a seat that was held for 5,000 ms went to another shopper at 4,796.

**Cause.** The lag was only in memory, so a restarted active jumped forward to its node's clock.

**Fix.** The branch record says when the lag will have been made up, and a restarted active goes on with what is left.
At first it assumed the largest lag, 250 ms. That let a restart lengthen keys' lives, which the promises had not allowed, and left no margin for the next handover.

**Tests.** `TestARestartOfAllMembersEndsNoHoldEarly`, `TestARestartOfAllMembersLengthensNoLife`.

**Cost.** A branch record that begins with a lag is up to 16 bytes longer. One that an earlier release wrote has no lag, so the restart of the upgrade can still end a hold up to 250 ms early.
