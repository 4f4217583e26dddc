# An import could not outlast the rotation of its password

**Found by** an independent tester of the operator's tools (a model), as a lead.

**How it showed.** A password was rotated as the manual says, with the new one in the tool's `--password-file`. When the old one was removed, the import and `baton follow` ended with an error. An import keeps no position, so it had to start again from nothing.

**Cause.** The tools read their password files once. The import's own gateway also logged in with its client's password, and closed that client when the nodes removed it.

**Fix.** The files of Baton's password and of Redis's are read for each new connection, as the authorities are. The import's gateway dials a link again if the nodes revoke a password that the file no longer has.

**Test.** `TestTheImportAndTheWayBackOutlastTheirPasswords`.

**Cost.** None.
