# A forwarder kept a failed `WATCH` after `UNWATCH`

**Found by** an independent tester (a model).

**How it showed.** A node forwarded a `WATCH`, which failed in an outage, and a read, which succeeded. After `UNWATCH`, the client's next transaction got null.

**Cause.** The session dropped its note of where a failed watch had gone, so it sent no `UNWATCH` there. The forwarder kept the watch, since a read had relied on it.

**Fix.** A failed watch keeps its relay. Besides, the forwarder is now [sent nothing behind a `WATCH`](read-passed-its-watch.md) until that is answered.

**Test.** `TestUnwatchEndsAForwardedWatchThatFailed`.

**Cost.** None.
