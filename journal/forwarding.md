# Forwarding where a redirect does harm

## The problem

Cluster clients answer `MOVED`, `TRYAGAIN` and `CLUSTERDOWN` by sending again, each in its own way. redis-rb and redis-py send a whole pipeline, with the writes that have run. ioredis sends each command by way of a random node. Several leave a `WATCH` behind. On default options, a few planned moves were enough: redis-rb repeated writes, and ioredis 5 and 6 reordered them.

## Options

| Option | Result |
|---|---|
| Word each refusal for the client's library, and repeat it for 500 ms | This was 1b2439f8. A renamed redis-py ran one `INCR` four times, and a nameless ioredis was taken for go-redis and crashed. No words were safe for redis-rb or ioredis 6. |
| Forward everything, and show stock clients a map that changes only when a node stops | A prototype had no reordered write in 177 moves, against 741 in 266. But after rolling restarts five of eight partitions were forwarded for good, at 0.75 of the rate for writes and 0.63 for reads. Scans missed keys after crashes, and a replica would no longer refuse writes. |
| **Redirect where that is harmless, forward where it is not, and say `UNAVAILABLE` in an outage** | Chosen. Five clients counted through 81 moves with no error, repeat or reordering, and redis-rb alone through 589. |

## How it works

- **The forwarder is a gateway inside the node,** and a session is its client over a pipe in memory. So a forwarded write runs once through any role change, and pops, watches and transactions needed no second implementation. Its links log in as the client's user, which the last release understands too.
- **Nothing marks a pipeline's end.** redis-rb writes each command by itself, and a node can answer faster. So once a connection has sent ahead, a pipeline that has written lasts until a pause of 50 ms.
- **A read can fail after it has run,** if its partition moves before it is confirmed. So a session keeps a copy of each request of up to 4 KiB that has logged nothing, to forward it then. A lost write is not kept: it gets `MOVED` if it was alone, and else `UNAVAILABLE`.
- **A redirect is still repeated for 20 ms,** for clients that write a pipeline in pieces. The node no longer tries to recognise resends. It waits those 20 ms out before it repeats a redirect that has gone stale.
- **A client that sends pipelines back to back never pauses,** and so would never learn of a move. After a second of forwarding, the node holds its replies for up to 100 ms, which shows where the pipeline ends. A stopping node does that at once.

Seven clients each sent `INCR`s, watched transactions and scans: ioredis 5 and 6, ioredis 6 with a refresh every 500 ms, redis-py 4.3 and 7.4, redis-rb and phpredis. No write was repeated and no scan missed a key.

| Run | Reordered, on default options | With the refresh | Unwatched, on default options | With the refresh |
|---|--:|--:|--:|--:|
| 200 moves, before replies were held after a second | 0 | 144 | 0 | 5 |
| 11 clean restarts, likewise | 4 | 0 | 0 | 4 |
| 11 clean restarts | 6 | 32 | 0 | 5 |

All of those were ioredis's. phpredis crashed in both runs of restarts.

## When a redirect may leave

At first `MOVED` left at once. An independent tester (a model) had redis-rb pipeline 10 or 100 writes to a partition that had moved, and then one to another of that node's. The last ran twice in 16 of 20 trials.

No rule without timing exists. A pipeline of two commands, and a client that has followed the first's `MOVED` and then sends the second, give the node the same bytes. One needs the second to run, and the other needs it not to.

| Option | Result |
|---|---|
| Close the connection after `MOVED` | Not built. Clients send whole pipelines again after a lost connection. |
| Answer the next write with a `MOVED` to this node | Not built. Its resend cannot be told from the same command twice in a pipeline. |
| **Park the command until its client has been silent for 20 ms, reading on, and then decide** | Chosen: 0 of 30 trials. What comes while a reply is owed is certainly of the same pipeline. An unfinished `MULTI` needs no timing, since its rest is sure to come. |

A redirect used to be repeated for 500 ms on its whole partition, even behind a write that had run. redis-rb learns of one slot at a time, so its next pipeline repeated that write. Now only the first redirected slot is treated so. Another waits until the redirect is 20 ms old, and is judged anew.

## The word for an outage

phpredis's cluster client returns `false`, as for a miss, at any error that does not begin with `CLUSTERDOWN`. These are from the clients' sources:

| Client | Looks for | And then |
|---|---|---|
| phpredis | The prefix | Throws |
| rueidis | The prefix | Sends reads again |
| go-redis, redis-py, ioredis | The whole word | Send writes again |
| redis-rb 4 | Neither | |

So `CLUSTERDOWN_UNAVAILABLE` suits all. A read that rueidis sent again could see a later write, so only a command with none behind it gets that code. phpredis 5.3's cluster client never sends ahead. A gateway's cluster port follows the same rule. Its plain port keeps the last release's code, since no client there takes it for a miss.

## ioredis's refresh

Two ioredis 6 clients of each kind sent about 85,000 `INCR`s each, without waiting, through 200 moves. Then their active was frozen. That is one run, on a busy machine.

| `slotsRefreshInterval` | Counts out of order | Wait after the freeze |
|---|--:|--:|
| None | 0 and 0 | Over 20 s for both |
| 500 ms | 112 and 62 | 0.67 and 0.66 s |
| 5 s | 0 and 0 | 0.62 and 3.3 s |

A longer interval has the same race, only more seldom. So 500 ms stays recommended, except to a program that relies on the order of writes that it does not wait for.

## Wrong guesses

- Giving the forwarder a gateway's timeout, of 1 s. A node's own commands have none while they run or queue. Of eight slow scripts that popped, seven got `UNKNOWN`. The time now runs only while the active is silent or refuses.
- Sending a transaction on whole. `CLIENT`, `CONFIG` and `SCRIPT` aborted it, and mean the client's own node in any case.
- Taking any `EXEC`'s reply for a pop's. Stalled readers then kept others' transactions out. `Spec.MayTakeOut` now decides, for nodes and gateways.
- Counting a failed script as a write that had run. 199 runaway scripts behind it were forwarded, and timed out. A job that fails without effect no longer counts.
- Letting the checker take a call that follows a pause of 100 ms for one that was not forwarded. One seed in 100 disagreed, on a node that had stalled for 0.75 s. The rule `P4 one active` now goes by streams, and by single commands on connections that have never sent ahead.

## What it costs

- Keeping reads first cost a pipelined `GET` 145 to 405 ns of processor time, in five alternating pairs of runs, on top of about 950. Each was encoded anew, into chunks of 1 KiB. Copying it as it came, into chunks of 8 KiB, left −75 to +155 ns, which is within the noise of that busy machine. The two changes were not measured apart. That was one node and worker, under `valkey-benchmark -t get -P 64 -c 8`.
- Each `MOVED` takes 20 ms. A client that learns of one slot at a time pays that for each slot that has moved.
- An outage of over 1 s reaches the application as an error, where some clients used to try for a little longer.
- A connection that never pauses, and never refreshes its map, is forwarded for good.
- A node that is cut off, and knows of no silent peer with slots, keeps its clients.

## What is left

These cases in `e2e/known` run against Valkey first, and count only if it shows the fault too: `watch_left_behind_at_a_move`, `ioredis_reorders_in_an_outage`, `ioredis_reorders_when_its_map_changes`, `late_pipeline_tail`, `dbsize_counts_twice`, `scan_by_an_old_map`, `subscribers_dropped_at_a_drain`, `late_write_behind_a_redirect` and `old_redis_py_shares_a_connection`. So do those of a single-server client: `resend_runs_twice`, `abandoned_write_lands_late`, and the three of phpredis's `EXEC` and scans, for which a script that does not end gives Valkey its outage.

`phpredis_takes_an_error_for_a_miss` is left on a gateway's cluster port, and `large_reply_to_a_forwarded_write` is a gateway's limit. Valkey has neither.

`shard_subscribers_after_a_move` is Baton's own. Valkey showed it neither after a migration nor after a planned failover. Its clients learn of the move on another connection, so forwarding cannot help, and every way of ending the subscription has lost messages.
