# Getting stock clients off a frozen node

**Problem.** A killed node refuses connections, and every client takes that as a reason to fetch the map. A frozen one
refuses nothing, so clients go on sending to it long after its partitions have moved. The goal was to be writing again within
2 s of a kill and 3 s of a freeze. `interop/benchmark` measures it with an open loop: requests keep coming whether or not
earlier ones were answered, as they do in a web server.

**Options.**

1. *Survivors answer with a false `MOVED`*, which makes clients fetch the map. It needs no settings, but a redirected command is
   overtaken by the rest of its pipeline. Not built.
2. *Short timeouts.* A node parks commands for up to a second in a role change, so any timeout below that causes resends of
   writes that were about to succeed. Above it, the clients' own loops are too slow, going by their source: redis-py 4.3 tries the same node five
   times before it refreshes, go-redis does not refresh on a timeout, and node-redis's timeout restarts with every write. Not built.
3. *Refresh twice a second, with timeouts of 1.5 to 2 s.* New requests leave the frozen node at the next refresh, whatever becomes of the
   old ones. The timeout matters only when a refresh happens to ask the frozen node.

**Choice: 3.** Worst of eight trials each, in seconds:

| Client | Kill | Freeze |
|---|---|---|
| go-redis | 0.98 | 1.34 |
| rueidis | 0.75 | 1.35 |
| ioredis | 0.17 | 1.09 |
| node-redis | 0.63 | 2.05 |
| redis-py | 0.67 | 1.88 |

The price is two topology requests a second from each client process, and for node-redis a call to an undocumented method.

**Wrong guesses.**

- That redirecting a transaction at `EXEC` is as good as at its first command. rueidis resends such an `EXEC` alone.
- That `MOVED` is a safe answer to a watched `EXEC`, since nothing was applied. Clients that resend the transaction leave its `WATCH`
  behind. It now gets the null of an aborted watch, and the next `WATCH` is what is redirected.
- That every client survives a kill with default options. Debian's redis-py 4.3.4 deep-copies itself, lock included, when it refreshes
  after losing the first node in its map, and fails each time. No reply from a server avoids that, since any node may be the first.
