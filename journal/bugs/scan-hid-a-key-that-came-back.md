# `KEYS` showed a key as gone, and after a failover it was back

**Found by** an independent tester who checked a record of requests (a model).

**How it showed.** A key with a lifetime was set while the replicas paused for 0.2 s. `KEYS` was repeated until it left the key out, and the active was killed. `GET` then found the key, and `PERSIST` kept it for good.

**Cause.** `SCAN`, `KEYS` and `RANDOMKEY` passed over a due key without logging anything. A new active counts on from the last record, so its time could be before the deadline again.

**Fix.** Such a read makes the log reach the deadline that it has shown to be past, as a script's `TIME` does, and waits until that is saved.

**Test.** `TestAKeyThatAScanHasHiddenNeverComesBack`.

**Cost,** not measured: an empty record and a sync, if the key fell due since the last record. Where a full disk leaves room only for consumers' commits, that read is refused.
