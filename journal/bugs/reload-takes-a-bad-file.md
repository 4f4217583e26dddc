# A reload took a file with which the node could not start

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A settings file had a new `memory-limit` and a zone with a space in it. `SIGHUP` logged "reloaded", and the next start failed.

**Cause.** A reload ran only some of the checks of a start.

**Fix.** Both call one function. A gateway's reload also runs its start's checks.

**Test.** `TestAReloadRefusesSettingsThatTheNodeCouldNotStartWith`.

**Cost.** A reload looks up the name in `listen`, if it is one.
