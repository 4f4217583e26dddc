# After `baton up`, a node could not go back to v0.3.0

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The old program exited with `--failure-timeout must be from 50ms to 1m0s, not 35ms`, which nobody had given.

**Cause.** `up` passes its defaults as flags, and a folder chose the file for a setting by its name alone.

**Fix.** A value that v0.3.0 refuses goes into the file that it does not read.

**Test.** `TestAValueThatFormatThreeRefusesIsKeptOutOfItsSight`.

**Cost.** None.
