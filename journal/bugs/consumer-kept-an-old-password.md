# A gateway's consumer got `WRONGPASS` after it had changed its password

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A client of `CHANGES.CONSUME` switched to a new password and kept its cursor. When the old one was removed, its next call failed.

**Cause.** Its member went on using the password that it had joined with. That has mattered since removing a password closes its connections.

**Fix.** If the nodes refuse a member and the call has another password, the client rejoins within that call. Rejoining at the switch itself would never get on in a pool that has both passwords.

**Test.** `TestAReaderThatHasChangedItsPasswordOutlastsTheOldOne`.

**Cost.** What was not committed comes again, once.
