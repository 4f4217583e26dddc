# A node did not start on a full disk if a setting had changed or a file was damaged

**Found by** an independent tester of disks (a model).

**How it showed.** Another program filled a node's disk. Restarted with a lower `history-budget`, as one would to make room, it exited with "no space left on device". So it did with a flipped bit in one snapshot.

**Cause.** The start had to write `settings.json`, and a snapshot that marks each damaged copy.

**Fix.** Settings are saved once there is room. So are the marks (`keeper/marks.go`). Until then the damage is the only sign that a copy must not be trusted, so the node takes no checkpoint and trims nothing, and another start finds it again. A journal that must be replaced gives up its room for that, but only once the marks hold what was salvaged of it. A first version removed it sooner, and an independent tester (a model) lost saved writes by that.

**Tests.** `TestANodeStartsWithNewSettingsOnAFullDisk`, `TestNewCredentialsAreToldFromOtherSettings`, `TestDamageOnAFullDiskIsRememberedUntilThereIsRoom`, `TestAMarkThatWasPutOffIsWrittenOnceThereIsRoom`, `TestADamagedJournalMakesRoomForItsReplacement`.

**Limits.** Changed credentials still stop the start, with a message that says what to do: otherwise a bare restart would quietly bring back a password that had been replaced. A node whose journal is gone, or damaged beyond single entries, needs the room for its snapshots and a new one.
