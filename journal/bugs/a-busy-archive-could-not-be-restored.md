# A busy database's archive verified, and could not be restored

**Found by** an independent tester of the limits of size (a model).

**How it showed.** After 30 million changes of one sorted set, `baton restore` exited with `no such transfer has been started`, on every run.

**Cause.** A restore begins a partition's load, and then replays its changes in silence. The node drops a transfer after a minute with no step. A throttled bucket or a slow destination was as silent, in a backup and a shipper too.

**Fix.** Every job of these tools pings its node between steps, and the node counts any request as a sign of life. So that a connection which stays in use holds no snapshot's file, a transfer now ends at its last block.

**Test.** `TestATransferLastsWhileItsClientPings` and `TestAJobThatHasOtherWorkKeepsItsNodeListening`.

**Cost.** One `PING` a second on each connection that is in use. It needs both the tool and the nodes of this release.
