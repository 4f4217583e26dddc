# Some writes are answered before other connections' invalidations

**Found by** an independent tester of the clients (a model).

**How it shows.** A pool writes on one connection, and at once sends `PING` on another that tracks the key. The `PONG` came first in 16 to 90% of the tries, for three kinds of write. The cache is then stale for about a millisecond. v0.5.0 does so for every write.

| Write | Cause | Now |
|---|---|---|
| One with `QUIT` behind it | A closing connection waited for nothing. | Fixed: `TestOtherConnectionsAreToldBeforeTheLastWriteOfOneThatQuitsIsAnswered` |
| A script's, to a key outside `KEYS` | The gateway waits only for the keys that it knows of. | Open: `TestKnownIssueAScriptsUndeclaredKeyIsInvalidatedAfterItsReply` |
| `FLUSHDB` | Likewise. | Open |

**Not built.** The gateway could wait for the whole partition after every script. Beside one reader of a prefix, that is a second round trip for each sale. Or the node could name the changed keys in its answer, which needs a new field on the links.
