# An import could not outlast the rotation of its password

**Found by** an independent tester of the operator's tools (a model), as a lead.

**How it showed.** A password was rotated as the manual says, with the new one in the tool's `--password-file`. When the old one was removed, the import and `baton follow` ended with an error. An import keeps no position, so it had to start again from nothing.

**Cause.** The tools read their password files once. The import's own gateway also logged in with its client's password, and closed that client when the nodes removed it.

**Fix.** The files of Baton's password and of Redis's are read for each new connection, as the authorities are. The import's links are not named `gateway`, so the nodes just close them, and they are dialled again.

At first they kept that name, and were dropped at the push `revoked`. Once such a link [had lost its rights](revoked-link-kept-its-rights.md), the writes that were on their way got `NOPERM` as their stored reply, which ended a load. An independent tester of the gateway's fixes (a model) showed that before it was released.

**Test.** `TestTheImportAndTheWayBackOutlastTheirPasswords`, `TestAGatewayThatHasTheNewPasswordGetsNoErrorAtTheOldOnesRemoval`.

**Cost.** None.
