# redis-py's cluster client could not publish

**Found by** a run of an outside suite of compatibility tests (by a model).

**How it showed.** `RedisCluster.publish` and `spublish` raised "No way to dispatch this command".

**Cause.** The client routes by `COMMAND`, where the eight commands lacked the flag `pubsub`, and the sharded ones named no argument to route by.

**Fix.** `COMMAND` gives Valkey's flag and positions. `WAIT` and `WAITAOF` still lack `blocking`, since they never block here.

**Test.** `TestCommandsAreRoutedAsInValkey` compares every row with Valkey's.

**Cost.** None.
