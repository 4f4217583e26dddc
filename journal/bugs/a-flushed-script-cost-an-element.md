# A script that was flushed at a crash cost an element

**Found by** reading, and then shown on real processes by an independent tester (a model).

**How it showed.** `SCRIPT FLUSH` came while `MULTI`, `EVALSHA`, `LPOP`, `EXEC` was under way, and the gateway crashed. The connection was closed without its element, in 8 of 9 tries.

**Cause.** `QUEUED` is not logged, but made again. The next gateway lacked the script, could not say `QUEUED`, and so closed the connection. It did the same for any command that it could not queue during a replay, even one that was new.

**Fix.** A command that the last gateway has queued is answered `QUEUED` whatever has changed since. Its `EXEC` gets the logged reply, or fails if it has not run. A command counts as such only if the client has had some of its reply, or a later one has run. Any other is rejected as usual, and the connection stays.

**Test.** `TestATransactionOutlivesACrashThatFollowsAFlushOfItsScript`, which failed before.
