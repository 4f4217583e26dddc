# Slow syncs or scripts leave a write that starts late in doubt

**Found by** an independent tester of the core (a model). It is still open.

**How it shows.** With syncs of 120 ms and 24 contending transactions, 35 to 68% of plain writes got `UNKNOWN`, if they were to the lent key or pipelined behind such a transaction. None did at 60 ms. A transaction that starts late, and whose message meets a script, is saved and gets `UNKNOWN` too, in two runs of three.

**Cause,** by reading. Only transactions allow for the time that a save takes. A plain write can start with 60 to 180 ms left.

**Tried.** Nothing for the plain writes, though [a related attempt](late-write-met-a-young-script.md) failed. [A patch](../patches/pass-a-held-track.patch) for the message passed one run, and has not been through the test suite.

**Case.** `e2e/known/slow_syncs_leave_plain_writes_in_doubt.py`. The message has none.
