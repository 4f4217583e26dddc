# A Redis stream that had been deleted still stopped consumers

**Found by** an independent tester of consumers (a model).

**How it showed.** After `XADD jobs` and `DEL jobs`, each of 82 runs of `follow --from snapshot` exited with `the key "jobs" is a Redis stream`.

**Cause.** A snapshot is the copy's last file and the changes since. The node refused a stream that met the key in either, whether or not it was still there.

**Fix.** If the key is no longer a Redis stream, the stream goes on with a snapshot from the present.

**Test.** `TestADeletedRedisStreamStopsNoConsumer`.

**Cost.** One snapshot.
