# The pruner deleted the snapshots of a running restore

**Found by** an independent tester who tried the bug reports of other systems (a model).

**How it showed.** With `--keep 10s`, a restore verified its moment and was paused for 25 s. It then failed, and could not be run again.

**Cause.** A restore reads the snapshots twice, and the pruner knew of no reader.

**Fix.** A restore stores a pin, which the pruner heeds for a day (`internal/cli/backup/pin.go`). One that may not write copies the snapshots, unless they are the newest.

**Test.** `TestARestoreOutlastsItsMoment` and `TestAPinExpires`.

**Cost.** A restore that is given up keeps old objects for a day. Archivers of 50838410 heed no pins.
