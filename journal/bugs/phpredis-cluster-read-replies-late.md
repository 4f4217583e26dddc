# After a failed `EXEC`, phpredis's cluster client got every reply one late

**Found by** an independent tester of clients and tools (a model).

**How it showed.** An `EXEC` met an outage on a gateway's cluster port. `RedisCluster` threw, and each later `GET` gave the value of the key before. On a node, a planned move just before the `EXEC` did the same.

**Cause.** A trace of its system calls showed that it reads the error to `EXEC` well. It then sends `DISCARD`, gets "DISCARD without MULTI", and reads only the first byte of that.

**Fix.** Once a connection has had a refusal, `UNKNOWN` or `UNAVAILABLE`, its next `DISCARD` gets `OK`, unless a `MULTI` came between. That holds for every client, on nodes and gateways. It misleads none, since either reply means that no transaction is open.

An independent tester of direct clients (a model) then showed the same after `OOM`, which Valkey gives as a command is queued, and Baton at `EXEC`. Another showed it after `EXECABORT`. So it now holds after any error that ends a transaction at `EXEC`.

**Test.** `TestDiscardIsTakenAfterAnExecThatMetAnOutage`, `TestDiscardIsTakenAfterAnExecThatMetALimit` and `TestDiscardIsTakenAfterAnExecThatFailed`.

**Cost.** None.
