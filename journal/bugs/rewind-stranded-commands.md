# Commands that met the rewind of a long tail were not woken

**Found by** an independent tester of the fixes to refills (a model).

**How it showed.** A drain with slow syncs and connects gave 938 `UNKNOWN` and 66 `UNAVAILABLE` through a gateway. No release had this.

**Cause.** A long rewind lends the keys, so commands park. Nothing woke them when it took the keys back.

**Fix.** It wakes them.

**Test.** `TestACommandThatMeetsALongRewindIsWoken`.

**Cost.** None.
