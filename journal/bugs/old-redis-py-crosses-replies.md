# redis-py 4.3's cluster client gives threads each other's replies

**Found by** an independent tester of direct clients (a model). **Open.** `e2e/known/old_redis_py_shares_a_connection.py` shows its cause.

**How it showed.** While nodes were killed and restarted, about 80 `GET`s of 31,000 gave another key's value. None did with version 7.4.

Another tester (a model) saw the same on a gateway's cluster port, when that gateway was killed. So the manual now rules this client out there too.

**Cause.** Each try of a command ends by releasing `connection`. If a later try cannot connect, that is still the earlier try's, which goes into the pool again. Two threads then take it at once.

**Why it stays.** The trigger is a port that refuses connections, so no reply of ours has a part in it. The recommended settings could only mend it by replacing that loop: a guard on the pool cannot tell a second release from the next thread's, and the loop also closes the connection. That was not built. The manual gives this version a gateway, and the single-server client has no such loop. `TestOldRedisPyCrossesNoRepliesThroughAGateway` has eight threads share that client while a node and the gateway are killed.

The settings' own thread also died of an `IndexError` in those runs, and now outlasts any exception. The `outlasting` check of `TestRedisPysSettingsKeepAPipelinesOrderAndAQuietSubscriber` shows that.
