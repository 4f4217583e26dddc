# Reads and claims gave false key events

**Found by** an independent tester of the data types (a model).

**How it showed.** Ten pipelined `XREADGROUP … NOACK` gave up to nine `xgroup-setid`, and an `XCLAIM … LASTID` gave `xgroup-create`.

**Cause.** An event is named after its change's first row. A consumer's row was left out if it had been seen in the same millisecond, so the group's came first.

**Fix.** The consumer's row is always logged when its group moves.

**Test.** `TestDeliveriesInOneMillisecondGiveNoKeyEvents`.

**Cost.** One more row in such a change.
