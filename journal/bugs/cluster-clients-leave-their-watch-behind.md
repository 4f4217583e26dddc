# After a move, three cluster clients run a watched transaction unwatched

**Found by** an independent tester of direct clients (a model). **Open.** `e2e/known/watch_left_behind_at_a_move.py` shows it.

**How it showed.** A client sent `WATCH`, the partition moved, and it read the key. Another client changed the key, and the first one's `EXEC` overwrote that. redis-py 7.4, ioredis 5 and 6 and phpredis 5.3 all did so. redis-py lost 2 increments of 362 in 48 moves.

**Cause.** These libraries route each command by their latest map. The watch stays on the connection to the old active, and the transaction goes to the new one.

**Why no reply can be safe.** The old active could fail the read in place of `MOVED`. But a client that has refreshed its map, or has been redirected for any other key, sends it nothing more. The new active gets a plain `GET`, `MULTI` and `EXEC`, which are the bytes of a client that never watched. That error would also reach go-redis, which now starts again by itself. So it was not built.

The manual says that these clients need a gateway for `WATCH`, where the tester's script holds, or a script.
