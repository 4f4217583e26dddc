# Replacing a gateway

## The problem

A failover cost 40 ms, but a gateway's planned restart closed its port for 7 s. With go-redis, redis-py and ioredis sending 4,000, 1,000 and 2,000 writes a second, go-redis got 30,424 errors.
The drain closed the port first. Then it waited 2 s for ioredis's shared connection to pause, which that never does, and discarded its input for 5 s more without telling it.

## A plain stop

One trial of the last row, and three of the others, on a busy machine:

| Design | go-redis's errors | Its slowest request, ms | ioredis's, ms |
|---|--:|--:|--:|
| Close the port, then drain | 30,424 | 1,089 | 5,201 |
| Also send the end of the stream to a client that goes on sending | 9,430 | 840 | 197 |
| Also wait for slow connections before closing the port (chosen) | 0 | 240 | 181 |

redis-py's slowest request still took 1.7 s in the last row, though the port was closed for under a quarter of a second.

A shorter wait was rejected. Only time tells a shared connection from one long pipeline, and a client sends a pipeline again whole if it is cut.
The size of each read would tell most of them apart, but not a client that writes each command of a pipeline by itself.

## A handover

| Question | Chosen | Rejected, and why |
|---|---|---|
| What moves? | The socket, between two commands | Requests in flight too. Their ids are shared by all of a worker's clients, so all would have to move at one instant, and queues would become a format. |
| How many at once? | Four each millisecond, while the rest are served | All, as a prototype did. Its slowest request took 26 ms with 512 connections, since the last waits for all the others. |
| The ports? | Their descriptors | `SO_REUSEPORT`, which resets the connections that are queued at a socket when it closes |
| A connection's state? | Named fields, under a version | Commands that rebuild it, as in the prototype. None can set an id, or a failed `SELECT`. |
| Watches? | The transaction ends first | Moving them. They belong to a link, so `EXEC` would return null for no reason. |
| Subscribers? | Their places in the logs; the successor's feeds go back | Subscribing in both for a while, which needs the same places to drop repeats |
| Consumers? | The successor passes an unknown cursor back, and the old member acknowledges that batch and leaves | Closing the members, which repeats each one's last batch. Moving a member with its connection, which fails with pools. |
| Consumers that share a name? | The successor's member takes the old one's seat, which stays on the list for 5 s | A new id, as at first. Shares follow from ids, so partitions changed hands while other clients held batches: 66 changes came again at one handover. An id that is derived from the cursor, which two live gateways could both use. |
| TLS? | Stays until closing costs nothing | Relaying it through the old process, which would then never end. Go cannot export a session's keys and counters. |
| A connection that stays through two handovers? | The gateway in the middle passes on its socket to the first before it ends | Just ending, as it did at first: the connection was closed after its transaction. Staying as a relay, which keeps a process for each handover while one forgotten `WATCH` lasts. |
| The rights of those that stay? | The old gateway reloads its users, once the others have moved | Not reloading, as at first: a removed user went on until a SIGHUP. Reloading at once, which closes connections that could move with fewer rights. |
| systemd and containers? | A parent that starts each gateway | Telling systemd the new main process. That is then the old one's child, so systemd may miss its death, and a container ends with its first process anyway. |

The successor opens its links and ids before it takes anything. Otherwise the first write to each partition would wait for a second sync.

A connection must never be served by both. The successor says that it has taken one before it reads from it. A predecessor that loses patience shuts the reading half of their socket, reads what was said before,
and takes the rest back. On Linux the successor's next word then fails, so it leaves those alone.

## Measured

`go run ./benchmarks rolling --keys 100000 --rounds 0 --handovers 6`, on an idle machine of 32 cores. The on-sale ran at 137,699 operations a second, which was 70% of its peak, on 256 connections. Both gateways shared two cores. No request failed.

| | Each spell's slowest request, ms | Median |
|---|---|--:|
| Handover | 18.9, 18.6, 24.2, 23.9, 29.2, 28.2 | 24 |
| The calm spell after it | 14.9, 23.5, 15.6, 14.6, 20.5, 21.6 | 18 |

The target was twice the calm figure. The medians are 1.3 times apart, and the worst pair 1.6. What the pacing and the early ids each gain by themselves was not measured.

At 5f306534, fifteen handovers in [three runs](format-levels.md#measured) had a median of 20 ms against 15. Fourteen pairs were within 1.9 times. The other was 50 against 18, in the first handover of the fastest run, and was not traced.
