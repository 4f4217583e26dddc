# Readers that had ended kept their places in a gateway

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** Jobs read with `CHANGES.CONSUME` and gave their connections back to a pool. After 64, every other name got `UNAVAILABLE`.

**Cause.** A member left only with its connection, or when its name joined again on that.

**Fix.** At the limit, a join dismisses a member whose client has made no call for its `BLOCK` and `STALL`.

**Test.** `TestStalledReadersMakeWayAtTheLimit`.

**Cost.** At a full gateway, a client that was only slow rejoins, and gets again what was not committed.
