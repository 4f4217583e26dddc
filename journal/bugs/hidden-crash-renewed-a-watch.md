# After a hidden crash, a watched transaction overwrote another write

**Found by** independent testers of the gateway and of a record of requests (models).

**How it showed.** A client pipelined `WATCH seat cart` and `GET seat`. Another took the seat, and the gateway was killed before the cart's node had answered. The first client saw a free seat, and its `EXEC` ran.

**Cause.** The trail had the reply to the `GET`, but none to the `WATCH`. So the next gateway watched afresh, and repeated the older value.

**Fix.** Every `WATCH` that a crashed gateway had read counts as ended, so its `EXEC` gets null. Besides, [nothing starts behind an unanswered `WATCH`](read-passed-its-watch.md).

**Test.** `TestAWatchFromBeforeACrashEndsWithIt`.

**Cost.** None beyond the null that the manual promises.
