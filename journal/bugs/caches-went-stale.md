# Two ways in which a client's cache went stale for good

An independent tester (a model) found both before client-side caching was released.

## A hidden crash after a handover

**How it showed.** 48 clients kept caches through faults of real processes, which were then compared with the keys. Both crashes of the first run left stale values. Three crashes with no handover before them left none.

**Cause.** A handover invalidates a client's keys by name, and tells the successor that it `CachesNothing`. The successor began the connection's trail with that state, and plain reads never begin a trail anew. After a crash, the next gateway believed it and sent no null.

**Fix.** Two places encoded a trail's state, each by clearing the fields that it knew to be fleeting. `Moved.State` now does it for both, and lists the fields that last, so a new one is left out until somebody decides. The handover's copy also kept a refused `CLIENT CACHING`, which the other cleared.

**Test.** `TestACrashAfterAHandoverEmptiesTheCache`, on real processes. The simulated tests could not see it, since their successors claim no connection from a supervisor.

## `CLIENT CACHING NO` in an overload

**Found by** reading. An overloaded gateway refuses simple commands in bulk, past the code that uses up that exception. It then covered the next read that ran, which the client cached and nothing tracked.

**Fix.** Such a refusal uses it up too. **Test:** `TestAReadThatAnOverloadRefusesUsesUpItsOptOut`.
