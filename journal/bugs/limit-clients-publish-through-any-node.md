# A message of a direct ioredis or node-redis can pass its write

**Found by** a reading of the manual (by a model).

**How it shows.** ioredis's cluster client sent `SET` and then `PUBLISH` without waiting. A subscriber heard the message, and found no key. It does the same against Valkey.

**Why it stays.** The client sends the two over different connections, to different nodes. Nothing in them says that they are one client's or which came first, and the `SET` may not have arrived anywhere yet. So no server can order them.

**Test.** `e2e/known/ioredis_publishes_through_any_node.py` is expected to fail.
