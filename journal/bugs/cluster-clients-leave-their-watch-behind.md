# After a move, three cluster clients run a watched transaction unwatched

**Found by** an independent tester of direct clients (a model). **Open,** but for redis-py with the recommended settings. `e2e/known/watch_left_behind_at_a_move.py` shows it.

**How it showed.** A client sent `WATCH`, the partition moved, and it read the key. Another client changed the key, and the first one's `EXEC` overwrote that. redis-py 7.4, ioredis 5 and 6 and phpredis 5.3 all did so. redis-py lost 2 increments of 362 in 48 moves.

**Cause.** These libraries route each command by their latest map. The watch stays on the connection to the old active, and the transaction goes to the new one.

**Why no reply can be safe.** The old active could fail the read in place of `MOVED`. But a client that has refreshed its map, or has been redirected for any other key, sends it nothing more. The new active gets a plain `GET`, `MULTI` and `EXEC`, which are the bytes of a client that never watched. That error would also reach go-redis, which now starts again by itself. So it was not built.

The old active could tell the new one which hosts were watching. But that would abort the unwatched transactions of those hosts, which expect no null, and a node that dies tells nobody.

**Fix for redis-py.** Its recommended settings note the socket that took the first `WATCH`, and raise `WatchError` rather than send the transaction on another. That also covers a connection that the library silently made again. In 100 moves under four threads, the settings lost none of 768 increments, and the defaults 5 of 835.

**Test.** `TestRedisPysSettingsRunNoTransactionWithoutItsWatch`, in `interop`.

**Cost.** An application must copy the settings again, and they use private names of version 7.4.

**What stays.** ioredis and phpredis, and redis-py on its defaults, need a gateway for `WATCH`, where the tester's script holds, or a script.
