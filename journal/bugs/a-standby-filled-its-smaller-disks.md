# A standby filled its smaller disks, and never caught up

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After 400 MB of overwrites with no shipper, a standby with disks of 500 MiB filled them, and stayed behind with the primary idle.

**Cause.** With `--hold-history`, the primary's name for the standby held history on the standby too, and the record that moves it came after the backlog. Without the flag, the records past the mark filled the disks, since only memory bounded them.

**Fix.** No name holds history on a standby: all start again after a promotion. The records past the mark may take a quarter of the room on a disk, or 64 MiB if that is more. Beyond that the standby loads them, as it does for memory.

**Test.** `TestThePrimarysNamesHoldNoHistoryOnAStandby` and `TestAStandbysTailMustFitOnItsDisks`.

**Cost.** None.
