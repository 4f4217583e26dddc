# A forwarder kept a failed `WATCH` after `UNWATCH`

**Found by** an independent tester (a model).

**How it showed.** A node forwarded a `WATCH`, which failed in an outage, and a read, which succeeded. After `UNWATCH`, the client's next transaction got null.

**Cause.** The session dropped its note of where a failed watch had gone, so it sent no `UNWATCH` there. The forwarder kept the watch, since a read had relied on it.

**Fix.** The forwarder is [sent nothing behind a `WATCH`](read-passed-its-watch.md) until that is answered, and by then it has forgotten one that failed. The session's special case for a failed watch is deleted too. That changes no answer, so no test shows it.

**Test.** `TestUnwatchEndsAForwardedWatchThatFailed`.

**Cost.** None.
