# Over a slow link, two processes of a name deposed each other without end

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** At 20 Mbit/s, two followers began 67 snapshots in 120 s and ended 2. One follower alone ended all 8 in 35 s.

**Cause.** A heartbeat's reply waited behind up to two batches on the same connection, for longer than a member is counted alive.

**Fix.** Heartbeats have a connection of their own.

**Test.** `TestHeartbeatsWaitBehindNoBatch`.

**Cost.** One more connection for each process.
