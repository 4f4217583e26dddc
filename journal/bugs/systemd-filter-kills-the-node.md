# No node started under the shipped systemd unit

**Found by** an independent tester who read the code against what it relies on (a model).

**How it showed.** Under the unit's filter of system calls, a node died of `SIGSYS` before its first line.

**Cause.** Warming huge pages calls `mincore`, which `@system-service` lacks. It came after the unit was written, and no test used the unit.

**Fix.** The unit allows `mincore`, and a call outside its list fails with `EPERM` instead of killing the node.

**Test.** `TestNodesMakeOnlyTheSystemCallsThatTheirUnitAllows` traces nodes through a start, load, backup, scrub, reload and restart, and compares their calls with systemd's own list. It does not run systemd as a service manager, so the unit's other settings are still untested.

**Cost.** None.
