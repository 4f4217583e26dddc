# A running tool never let a password's rotation go on

**Found by** an independent tester of users and rights (a model).

**How it showed.** The manual says to give a running `baton follow` the new password in its file, and to go on only when status lists no host with the old one. After 75 s it still listed all the follower's connections. It did so for `baton archive` and `baton standby` too.

**Cause.** The file was read only on dialling, and no open connection logged in again. The import and the way back had the same fault.

**Fix.** Each looks at the file every second, and sends `AUTH` on its open connections when that has changed. Those that take no commands are replaced. A refusal leaves the old login in place, and is tried again, so a file that is changed too early stops nothing that is connected.

Closing the connections would have been simpler, but would restart snapshots, and end a follower whose new password is mistyped.

**Tests.** `TestARunningFollowerOrArchiveLogsInWithItsNewPassword`, `TestARunningShipperLogsInWithItsNewPassword` and `TestARunningImportAndWayBackLogInWithTheirNewPassword`.

**Cost.** `changes.Config.CurrentPassword` is now called every second.
