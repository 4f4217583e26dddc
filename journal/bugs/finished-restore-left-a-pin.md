# A restore that was run again left its first run's pin

**Found by** an independent tester of the fixes to the tools (a model).

**How it showed.** A restore was killed, and run again to its end. A deleted value could still be restored after five times `--keep`.

**Cause.** Each run removed only its own pin.

**Fix.** A pin's name also stands for the machine, the mark and the nodes. The run that finishes removes all of those.

**Test.** `TestARestoreOutlastsItsMoment`.

**Cost.** A run from another machine, or with other addresses, leaves the first pin for its day.
