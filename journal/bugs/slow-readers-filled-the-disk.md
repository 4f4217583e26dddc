# Slow readers of snapshots filled the disk, and writes were refused

**Found by** a developer (a model), trying a case that no tester had.

**How it showed.** One node had 100 MB of keys on a 900 MB disk. Four consumers each began a snapshot at a different time, and read a block every 5 s. Writes then got `OOM` for as long as they went on, although the folder showed little in it.

**Cause.** A file that has been replaced keeps its blocks while anyone has it open. Each reader kept another version of the snapshot, and only one that stops altogether is closed.

**Fix** (`partition/readers.go`). A copy keeps track of who reads which version. If the disk is full, nothing is left to trim, and those files make the difference, the keeper closes as many as it needs to, and writes wait for that. A stream ends with `read-failed`, and a backup or a fill starts that partition again.

Closing them sooner would save history, but on a tight disk a slow sink might then never finish.

**Test.** `TestSlowReadersOfOldSnapshotsDoNotFillTheDisk`.

**Cost.** A reader may have to start again, where writes used to stop.
