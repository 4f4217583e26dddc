# The baseline: v0.1.0

`v0.1.0` is commit 32ba10a, the first at which the on-sale ran through a kill and a freeze and a test had driven a
stream request into every step of every role change. Nothing in it had been tuned. Later speed work is compared with it.

## What it did

Four nodes under `baton up`, and `baton bench onsale --duration 60s` (closed loop, 1M keys, two consumers), on a 32-core virtual machine
that was busy with other work. One node was killed and restarted. Once the cluster was healthy, another was frozen for 10 s.

| | |
|---|---|
| Throughput | 325,285 operations a second |
| Reads, p50 / p99 / p99.9 | 5.0 / 22.4 / 59.2 ms |
| Writes | 5.1 / 23.3 / 60.3 ms |
| Stream lag | 6.6 / 28.5 / 86.5 ms |
| Longest wait for a write, and for a stream | 0.323 s, 0.326 s |
| Lost writes, stale reads, seats held twice, stream gaps or repeats | none |

After `kill -9` of every node, every acknowledged write was there and a consumer resumed with no rollback.

## What we chose to build first

We could have started with one node and a Go map, and added the rest. We did not, because the hard parts are all in how pieces
meet: a reply that waits for a record whose epoch ends, a stream that reads a file while it is trimmed. So the first version already had the journal,
the segments, the Raft group and the event loops, all on the `host` interface. The simulator then needed no change to the server but one hook to observe maps.

The wrong guess was that a first run which passes means much. It passed the on-sale at once, and [bugs.md](bugs.md) lists what was in it.
