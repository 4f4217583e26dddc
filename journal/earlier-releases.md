# What the releases up to v0.5.0 changed

These are the full lists, as each release gave them. [The changelog](../CHANGELOG.md) has their upgrade steps.

## v0.5.0 (4f054195)

What is marked "level 5" begins when the upgrade is finished.

### Added

- **[A standby in a second region](../docs/standby.md)** has the data loaded, about a second behind (level 5). `baton standby` feeds it, `baton promote` makes it the primary, and `baton lost` lists the writes that this gave up. Gateways and consumers follow it by `--peer`, or `Peers` in Go. Try it with `baton up --standby`.
- **[Client-side caching](../docs/gateway.md#client-side-caching)** works through a gateway, in all of Redis's modes, and no failover loses an invalidation (level 5). For the clients that check, Baton reports Redis's version as 7.4.0, not 7.2.4.
- **[An audit trail](../docs/security.md#the-audit-trail)** logs and counts failed logins, refused commands and operators' commands, and `ACL LOG` works. Status shows who still uses an old password, and stays `healthy` during a rotation.
- **[A database can be a cache](../docs/databases.md#caches),** with `baton limit N SIZE --evict POLICY` (level 5). It evicts at its limit, and before a node refuses other writes. `OBJECT` works, and `OOM` says whether a node or a database is full.
- A gateway's [slow log](../docs/monitoring.md#slow-commands) names the replica or disk that held a command up (level 5).
- `baton gateway --user-timeout celery=50s` gives a user [a longer timeout](../docs/gateway.md#errors), so Celery needs no gateway of its own.
- `baton gateway --cluster ID` serves only that cluster, even if another has its addresses.
- There is a [Grafana dashboard](../docs/monitoring.md#alerts), and there are alerts for gateways, databases' limits, a lost zone and the standby.
- There is a whole [sink to PostgreSQL](../examples/postgres.py), and a recipe for a [waiting room](../docs/recipes.md#run-a-waiting-room).
- `baton import` reads RDB files from before Redis 2.6, and from release candidates of 5.0 and 7.4.
- A bucket's credentials are found as AWS's tools find them, and a bucket is followed to its region.

### Faster

- **The [on-sale](../docs/performance.md#the-on-sale) serves about 1.7 times as much through a gateway,** and direct pipelines a little more than before. Plain commands take fewer instructions, and reads start sooner. Under a crowd, requests are gathered for under a millisecond (on nodes, level 5), so at moderate loads the median write is about 1 ms slower.
- **A lost node's copies come back sooner.** A node fills new copies in turn, the most urgent first. Healing gets at least 64 MiB a second, where it got 16.
- A lone node serves 1.6 times as much on eight cores, or 1.2 times once it has had a gateway, a message or a new script by `EVAL`.
- Transactions on two hot keys run by the thousand a second, where a few hundred overloaded them (level 5).
- A gateway's `SCAN` of few keys takes dozens of round trips, not a thousand.
- `LREM`, `LINSERT` and `LPOS` are quick on a long list when their element is near the end that they start from.
- A script that is sent only once is no longer many times slower than a repeated one.
- A crowd of starting cluster clients no longer stalls a server with `COMMAND`, and busy connections are spread over all of a gateway's workers.

### Changed

- **`MSET`, `DEL`, `UNLINK`, `MGET`, `EXISTS` and `TOUCH` across slots are [always atomic](../docs/transactions.md#bare-commands)** (level 5). Streams can show a pipeline of them as one transaction.
- **Gateways [share each node's capacity](../docs/gateway.md#overload),** and refuse the rest sooner. A surge through many gateways used to leave writes `UNKNOWN`.
- A node that [waits up to 1.2 s for a core](../docs/production.md#noticing-failures), or is throttled by its CPU quota for a few seconds, keeps its roles (level 5). So a forwarded command waits 1.8 s of an outage, not 1.
- A cluster that has [lost a whole zone](../docs/production.md#zones) is not `healthy`, and waits five minutes before it rebuilds, not 10 s.
- Commands for a partition that stays out get `UNAVAILABLE` at once, and no longer hold up the rest of their connection.
- A long script whose partition keeps moving is refused after three runs. A starved gateway fails `/readyz`.

### Fixed

Lost data and wrong answers:

- On arm64 kernels with 64 KiB pages, freeing memory erased live keys, and the node could then not start.
- A partition could restart from [two old disks](../docs/limits.md#old-disks), or be loaded anew by a restore, and lose writes. It now waits, and `baton recover` brings back no refused write (level 5).
- A node could drop the last writes that two old disks had lost. It now keeps them as [a tail](../docs/production.md#getting-given-up-writes-back), a small file that a power cut can leave too.
- A gateway's crash lost popped elements. A supervisor on Linux now always starts another gateway, and [keeps the connections that pop](../docs/gateway.md#hiding-a-crash), even without `--hide-crashes`. A crash neither revives nor drops scripts.
- A gateway closed connections, whose clients then sent their writes again, when it was short of memory, could not keep a large pipeline, or had been stopping for 7 s. It now answers with errors, and a stop gives a busy pipeline 21 s.
- Keys could expire early after a pause that stopped a node's clock: if their lifetimes came through a gateway, if all nodes then lost power, or if another node restarted twice.
- One full disk cost a named consumer the changes that other copies had (level 5). After a forced recovery from a damaged copy, consumers now get a snapshot.
- An archive went on reporting marks whose snapshots could not be read, as in cold storage. It now takes new snapshots.
- `PUBLISH` counted subscribers that were arriving or leaving (the latter, level 5). `SUBSCRIBE` now takes two round trips to the nodes.
- In an overload or a gateway's handover, a read could pass a `SUBSCRIBE` to its name, and hang a Celery caller.
- A `SUBSCRIBE` that timed out in an outage could close a connection that had other subscriptions.
- After a `WATCH` got `MOVED`, a quick client could get null from an unrelated `EXEC`.
- After a failover, a transaction across partitions with a `PUBLISH` and a value of over 64 KiB could get a malformed reply.

Access and deleted values:

- After a role change, a user with only `read` could hear past messages (level 5).
- Guesses at a password of 32 characters or more were never slowed.
- Deleted values outlasted `history-age` on a full XFS disk. On a full file system that copies on write, a failed snapshot could keep them, or take the next one's place.

Outages and delays:

- A contended transaction across partitions lost its turn in a failover, and could get `UNAVAILABLE` (level 5).
- A burst of scripts across partitions left writes in doubt on busy machines.
- A gateway could answer `UNAVAILABLE` for good, if its only seed had no map when it started and then lost power.
- A node that was short of processor time was refilled and failed over every few seconds. It now stays out for longer each time.
- In a large cluster whose nodes are all short of cores, the controller no longer resigns for being slow.
- Scripts from `EVAL` pushed those from `SCRIPT LOAD` out of the cache, and the two gateways of a handover could lack each other's.
- One user's patterns delayed the messages of another on the same node.
- Buckets: throttling ended a restore, and is now waited out for five minutes. Versioning slowed each mark, and a failed backup did not clean up on Google's store.

## v0.4.1 (e4f9a9eb)

### Fixed

Nodes:

- A refill during a slow failover no longer makes the active forget writes that it then acknowledges. A log that this has spoiled takes only its copy out of service.
- One disk beside two empty or damaged ones waits for `baton recover`. A recovery keeps the saved messages that had not been sent, and no longer waits without end during a restore.
- After a restart of all its nodes, a partition waits for a third copy that is loading, so two old disks no longer beat it. One that comes back later sets the lost writes aside.
- A failed sync no longer discards a journal at a start, or leaves a history file that is never trimmed.
- A restart soon after a pause that stopped a node's clock no longer shortens lifetimes, and restarts of all nodes no longer add up in them.
- Two hung disks of five no longer keep partitions out, and a stopping controller still fails nodes over.
- A partition that is out no longer waits for a fill that hangs. A node that keeps freezing, or one slow link, is failed over. A stall of all voters' disks no longer delays the next election.
- A voter that is cut off from the controller no longer deposes it at a hiccup, and a node that holds nothing gets maps soon after a long cut.
- A set that is cut off just as an upgrade from v0.3.0 is finished stops before `baton recover` replaces it. Writes that two old disks lost are set aside even after 256 role changes, if the failover logs still prove the loss.
- A blocked pop no longer sleeps on an active that was cut off during a role change, and a large write gets no false `OOM` when a handover is given up.
- A large cluster keeps its permits whichever half of its voters is lost. A voter needs room only for one map, and only one of a replaced node's two processes stops.
- A slow round trip no longer makes `history-age` trim young history. At level 3 it spares changes that a recovery gave up. No value stays in a file that was put in the clock file's place.
- On a full file system that copies on write, a node frees the room that it holds for `history-age`, so deletes go on and deleted values leave.
- A node at a new address no longer waits 20 s for peers that have lost power, and a controller that is resigning no longer spins.
- No command takes a node far past its memory limit, and a costly `string.find` is stopped by the script's budget.

Gateways:

- Nothing passes a `WATCH` before it, and a failed `WATCH` is neither forgotten nor kept too long.
- A hidden crash ends every watch, and keeps a pipeline's order, its replies and its timeouts. A successor keeps to its cluster, and finds it though its `--addr` is gone.
- A stop waits for up to 500 ms of silence, so a lost packet no longer cuts a pipeline.
- An idle gateway no longer answers late in an outage.
- Blocking reads recover after a timeout, and a lone pipeline is no longer refused in part.
- On a gateway or a lone node, a read waits for a subscription that is still unread in a socket, as Celery needs, with [some exceptions](../docs/known-issues.md). That [costs throughput](figures-before-fe426946.md#later-the-fixes-between-v040-and-v041).
- A burst of large pops loses no elements: those that the link cannot carry in time are refused. A gateway that is short of processor time gives no `UNKNOWN` for that. A few such writes are [answered late](../docs/gateway.md#errors).
- A pop that waits for a node's memory is refused, and takes nothing. A request that waits for memory or a lent key holds up no other, and large writes to one partition no longer keep a link from the rest.
- `SIGHUP` to a supervisor no longer kills a gateway that is starting.
- A blocking pop that meets a full disk and a fault no longer gives null while its list has elements.
- Clients that pop small replies and do not read them, and one user's slow link, no longer hold up others. A flood no longer takes a gateway to several times `--buffer-limit`.

Messages and scans:

- During a gateway's handover, a read follows the subscriptions to its name, and both processes know each other's scripts.
- `PUBLISH` counts each subscriber once through a gateway's handover, and in `MULTI` it counts the whole cluster's. It leaves out those who may not hear the channel.
- Messages go round a cut link between two nodes, and a deposed active closes no subscribers. A `PUBLISH` in `MULTI` keeps its count through a role change.
- Neither another client's long script nor a surge of large messages leaves a transaction that publishes in doubt. At level 3, a direct client's messages keep their order after `UNKNOWN`.
- A direct scan that spans its node's restart misses no key. A busy node no longer redirects a write while the rest of its pipeline is unread.

Transactions:

- Across partitions, lifetimes and a Redis stream's idle times count from the commit, and `SCAN`, `KEYS`, `DBSIZE`, `RANDOMKEY` and `FLUSHALL` no longer pass a transaction. Reads log and lock nothing.
- Through a gateway, a bare `MGET`, `EXISTS` or `TOUCH` [no longer sees half a transaction](../docs/transactions.md#bare-commands). Transactions that contend take turns.
- After a change of active, a key that is renamed across partitions keeps its life, and `TIME` does not go back.
- `EXEC` of a long transaction no longer gives null when no watched key has changed, and a `WATCH` of many due keys misses no change.
- A surge is refused, and not left in doubt. A write whose request id is gone is sent again if it cannot have run. Transactions that wait for a dead partition hold up no others.
- A crowd of large transactions across partitions no longer deadlocks on the nodes' memory. On slow disks, those that contend are refused, and not left in doubt.
- Large batches of `PFADD` fit in one transaction, and groups of Redis streams give no false key events.

Access:

- A comment in a password or secret file is no longer a valid credential.
- A user who has been limited gets nothing more through an old `CHANGES.CONSUME` cursor, and cannot create other databases.
- A gateway's limits hold for scripts, sweeps and consumers' names, even where its nodes grant more. Where they grant less, it closes a subscriber that would miss messages.
- A lender applies its own users and passwords. A subscriber is closed when one of its nodes refuses its user, and a user's first command is refused whole if every node would refuse it.
- A forbidden `PUBLISH` aborts its transaction. Idle connections no longer keep `/healthz` waiting.
- A user without `streams` cannot ask for past messages, except after a role change. A limited user's patterns no longer get others' messages refused, or delay them through a gateway.
- A limited user cannot find, run, flush or push out others' scripts, with [two exceptions](../docs/known-issues.md). Its `DBSIZE` counts only its own keys, and takes as long as `KEYS`. Its `INFO` leaves out counts that could include others' keys.

Consumers:

- A named consumer with `Positions` skips no changes, with `From: Now`, at a takeover or after a restore.
- Of two runs of `follow` on one position file, the earlier exits. Long lines stay whole in a pipe that two users share.
- A process that is cut off owns nothing until it has caught up. One that goes from a restore back to the original rewinds its name in every partition, as does a cursor.
- A consumer that accepts `rename` but not `overwrite` gets the renamed string's right value.
- A deleted Redis stream stops no consumer, role changes after a restore rewind none, and a cursor revives no forgotten name.
- A consumer with its own positions is rolled back when a restore is given up or replaced, even if it was killed just after acting on it. It gets a snapshot after a recovery has left out a change that did not fit.
- A repeated batch no longer doubles a Redis stream's entries in a sink. `CHANGES.READ` no longer waits behind slow scripts.
- A name that is cut off from a node finishes snapshots of any length. Expiries that reads showed on a full disk come before the first write after a restart.

Backups, archives and recovery:

- What was reported as whole can be restored, also after late uploads, racing archivers or a database that was given up. The pruner spares kept moments and running restores.
- A mark is dated before every write that it lacks. An archiver notices a deleted object within ten minutes, and in time a damaged one. A bucket's stalled or cut replies are asked for again.
- `baton orphans` lists just what a recovery gave up, or says that it cannot tell, and `--compare` destroys nothing.
- `baton recover` keeps only the copies that you accepted, and an archive can be restored after it has mended a log. A restore that is run again sets aside a copy with later writes.
- `restore --from --at` goes only to a moment that it can prove whole, and otherwise says how near the changes around it are. An archiver takes new snapshots if its folder cannot read an older object.

Moving in and back:

- The cutover's lock no longer costs Valkey the transactions in its append-only file.
- An import leaves no key in part, deletes nothing for `--replace` until it has every snapshot, and keeps up on slow disks. It refuses the base of an append-only file, and a source that is flushed or emptied before its snapshot. One that is stopped says whether it has changed the cluster. It can seal after the nodes in its `--addr` have gone.
- An import loads all that it has received before an error ends it, and the very files that it checked. It fails if a recovery has given its database up.
- The way back no longer corrupts a HyperLogLog, deletes a renamed key's last copy, misreads a freed backlog or writes to a Redis that has lost changes.
- `DUMP` of a Redis stream no longer crashes Valkey 9.1 or Redis 8.8. At two lengths of a string it now [crashes earlier servers](../docs/known-issues.md).

Operating:

- A `baton remove` that is refused calls its drain off. One that succeeds tells of the node's orphans.
- `BatonNoController` fires when all nodes are down.
- `baton remove` takes no node away while a partition waits, since it may have the last copy.
- A command that a later one overrules exits with 1. An upgrade offers no way back that may be gone, and is not finished over a paused old gateway.
- No user's report hides a gateway or blocks an upgrade for good: `upgrade --finish --despite HOST` passes over it.
- The examples build from a release archive, and those of `CHANGES.CONSUME` outlast an outage.

## v0.4.0 (50838410)

### Worse than in v0.3.0

- Direct clients and a lone node get [less throughput](figures-of-v0.4.md#throughput), and so does [a gateway of one core with 1,000 pipelines](figures-of-v0.4.md#measured-at-earlier-commits).
- After a failover, streams reopen up to 35 ms later.
- Above 16 voters, an election takes longer if its first candidates are dead too.

### New

Many of these features and fixes begin only once the upgrade is finished.

- [Transactions, scripts and commands across partitions](../docs/transactions.md), through a gateway. They got `CROSSSLOT`. `baton follow --transactions` and its kin say which changes belong together, and `baton bench onsale --mix checkout` measures them.
- [Rolling upgrades](../docs/upgrading.md), with `baton upgrade`. Releases have numbers.
- [`baton archive`](../docs/backup.md) keeps a moment of every second in a folder or an S3 bucket, and `baton restore` goes to any of them without the old cluster. A backup is of one moment of all partitions, and can go to a bucket too.
- Nodes [encrypt](../docs/security.md#encryption) what they send each other, with no setting. A certificate needs no `--tls-ca`, and `--tls-server-name` lets all nodes share one.
- A gateway [hands its connections over](../docs/gateway.md#replacing-a-gateway) to a new process, can [keep them through its own crash](../docs/gateway.md#hiding-a-crash), and has a systemd unit.
- [A frozen node holds requests up for less time](figures-of-v0.4.md#failover). A restarted node votes while it loads, with no wait once the upgrade is finished, and each copy serves once it is loaded. A new copy is filled from its active's memory. Refills and consumers' snapshots go on through new epochs, and a trim rewrites only the keys that have changed.
- A gateway [shares identical reads](../docs/gateway.md#hot-keys) of a hot key. [`SLOWLOG GET WHY`](../docs/monitoring.md#slow-commands) gives each slow command's partition, node and cause.
- [Redis streams](../docs/redis-streams.md), so BullMQ, RQ and socket.io's streams adapter work. A consumer of changes must accept the type, or it stops at the first such key.
- `PFADD`, `PFCOUNT` and `PFMERGE`, with values that move to and from Redis; `ROLE`; and Lua's `struct`.
- `RENAME` takes a key of any size within a partition. Past 30 MiB it is the [op `rename`](../docs/streams.md#later-ops), and a consumer that does not accept that gets a snapshot.
- A [script](../docs/commands.md#scripts) may work for longer as it makes changes, so Bull can trim a million jobs. A gateway [waits for it](../docs/gateway.md#errors) past its timeout, so your client's own must cover it.
- Status reports [users and settings that differ](../docs/monitoring.md#settings-that-differ) between nodes.

### Fixed

Lost data and wrong answers:

- `baton recover` [fences the nodes that it gives up](../docs/production.md#when-nodes-are-gone-for-good), and erases nothing: `baton orphans` reads the writes that it gave up. It needs no `raft` file at any size.
- A restore fails if `baton recover` has meanwhile given up what it loaded, and carries on when a node comes back with an empty disk.
- An import and the way back delete nothing on a guess. An import stops at any gap in its source's stream, unless it has `--mirror`; a flush in Redis 8 could empty the cluster. The way back ends at any loss on either side, and leaves Redis as it was.
- An import knows atomic migrations of slots, warns of commands that its stream does not show, and brings the padding of a failed `BITFIELD`.
- A node [forwards](../docs/clients.md#pipelines) where a redirect would make a direct client repeat or reorder a pipeline. A transaction behind a refused `WATCH` does not run, and a refused `EXEC` ends its transaction.
- A node whose clock stopped while it was paused gives no stale read, and counts no vote that an old disk has forgotten.
- Short pauses that stop an active's clock no longer add up in the lives of keys.
- Keys keep their lifetimes through a restart of all nodes or of an only copy, though the clocks had drifted or were set back, or were set forward while the machines stayed up. `history-age` holds however far they have drifted.
- A saved transaction's [messages](../docs/pubsub.md) are published even if its gateway or node dies. A removed password cannot publish. Celery misses no result through one gateway.
- A node that is slow only while it has roles is kept out for longer each time, and others stand in for it.
- A surge of slow scripts or of messages through a gateway is refused, and not left in doubt. A `PUBLISH` or `MSET` does not time out behind its own pipeline's slow commands.
- A client that is slow to read keeps the element that it popped.
- With one copy, damage to the last write does not pass for a torn write.
- A load balancer's PROXY header closes the connection, and does not shift its replies.
- `PUBLISH` counts a slow gateway's subscribers after a failover or a move, and none twice after a lost link. A gateway's `INFO` counts the keys of partitions that are down.

Consumers:

- A [named consumer](../docs/consumers.md#named-consumers) waits for history that only a silent node has, and goes on claiming partitions after an outage of partition 0.
- A forgotten name stays so, a process that keeps crashing does not restart the others' snapshots, and a trim does not make an old recovery depose a name.
- `baton follow` goes on with a Kafka topic that was made again, and is not held up by a lock on its position file's folder.

Outages, delays and memory:

- Three nodes survive one dead and another restarted, and five survive two and one: a node that is dead, or silent for a minute, [loses its vote](../docs/production.md#when-a-node-fails) until it is back.
- A gateway hides a node's failure on starved machines too, and when the controller can send but not hear. Its own restart does not close its port for seconds.
- A surge does not collapse a gateway. A hot partition, a large value, long scripts or patterns on a long key's events do not time other clients out. A storm of TLS clients gets in.
- Dropping or flushing a large copy does not stall its node, and a drain does not overfill the nodes that stay.
- On a full disk, `history-age` holds, keys that are due can be read, a gateway's writes wait for a slow trim, and its flushes run. No write gets `OOM` just before a trim makes room. A node that lost its roles to a full disk returns as soon as its keys would fit.
- Through a gateway, a write no longer times out behind millions of a hash's due fields. Fills under writes of 16 MiB take less memory.
- Very large writes cannot together pass a replica's memory limit. Fills of huge values and long lines of `CHANGES.CONSUME` take less memory.
- A small `history-budget` closes no subscriber at a role change, since a node with subscribers keeps its last 7 s. After a cut, a trim spares those of silent channels.
- Wrong guesses cannot lock out a password that is [a random key](../docs/security.md#users).
- The Kubernetes rollout policy stays current when the manifests are deleted and applied again.
- Through a gateway, a script that passes its limit gets its error, even with other requests behind it.

## v0.3.0 (1b2439f8)

### Fixed

[`journal/bugs`](bugs) has a file for each bug.

- **Saved writes** are not lost to a killed node's late journal write, to `baton recover` erasing a better copy or a newer database, to empty voters, or to `COPY` exhausting replicas. Keys that a recovery gave up stay gone, `recover` needs no `raft` file, and nodes that were replaced exit when they are back in touch, even if they were a majority, at the same addresses or at new ones. Gateways, consumers and tools refuse another cluster at a known address.
- **Holds** do not end early after a restart of all nodes, on a node that missed a correction of the clocks, or at a role change after clocks have drifted. A key that a scan showed as expired stays so.
- **Blocking pops** keep their elements through idle timeouts, outages, long pipelines, slow readers and `QUIT`.
- **Gateways** drain without cutting pipelines, run no transaction in another database, and recover from outages, huge messages and password changes. They hide restarts of 0.6 s, and a cut costs little more than it lasts.
  One client's burst of slow commands times out no other. A pipelined `FLUSHALL` covers a new database, and `EXEC` does not run behind a `WATCH` that was refused.
- **Backups, restores, imports and the way back** miss no database, follow no stranger, and notice losses at the other end. `restore --at` takes `--occurrence` for a moment that came twice, and reuses no folder of another cluster.
  A long backup outlasts several failovers. A restore is laid out by size, also across uneven zones. `--verify` and a live import do not make a nearly full Redis evict keys. A live import waits for a full disk, and the way back notices an eviction that `CONFIG RESETSTAT` hides. An import is not made the source's primary, and edits of long lists do not hold up the way back's Redis.
- **Sinks** stay right through repeated batches, restores, recoveries and takeovers after them, and `--until now` waits for a partition that it has lost. A change that a consumer cannot take brings a snapshot in place of `UNSUPPORTED`. Consumers and imports follow rotated password files (in Go, `CurrentPassword`), and consumers follow rotated authorities and get an `end` when their node is killed.
  Many bitmaps, paused consumers and crowds of backfills stop no consumer. A process with `InMemory` always hears that it is deposed, and a blocked one's memory is bounded.
  An HTTP sink whose connection breaks gets no part of a snapshot's list twice, and a shared pipe gets whole lines.
- **Commands:** `TIME` never goes back, no wait or `WATCH` shows an unsaved write, and a transaction that runs at a disk or history limit, or is saved after `UNKNOWN`, still publishes. Lua agrees with Valkey on the order of evaluation, `arg` and -0.
- **`INFO`** counts keys without a controller, and none twice when one returns.
- **Direct clients:** scans and flushes cover partitions that a node is unsure of, and the late part of a pipeline keeps its order for 500 ms, or 20 ms at a move. phpredis's cluster client stays in step after a failed `EXEC`, and subscribers of go-redis and ioredis recover after a restart.
- **Access** that is taken away ends on open connections and links. Scripts, large writes, stored replies, watches, input buffers and readers of snapshots are bounded.
  A reload refuses settings with which the process could not start, and `idle-timeout` also closes former subscribers, and connections that were silent before a reload.
- **Outages** from silent connections, lost large packets, slow or hung nodes and zones, unread logs and full disks end by themselves. Nodes start on a full disk, and under the systemd unit, and no copy is placed on a disk without room.
  A replica catches up under large writes. `baton move` keeps copies on different machines and ends though another node is down or full, and `drain` waits for partitions that need a node which is down. On Kubernetes, `rollout.yaml` holds a rollout back while a pod is down.

### What the fixes cost

- Throughput is [6 to 23% lower](figures-up-to-1b2439f8.md#v030-beside-70cda98), mostly since only the journal's own thread writes.
- A read-only script or transaction that calls `TIME` waits for a sync. `COPY` and `RENAME` of large collections go at the replicas' pace, and at half of it while one catches up.
- Pops and messages wait up to 50 ms after a role change. A pop that may have taken an element waits out an outage, past the gateway's timeout. Direct scans repeat more keys for 30 minutes after a restart or move.
- A direct client's refusal lingers for 500 ms, so it sees more of them in an outage. Others' large replies can wait a minute behind clients that have popped an element and stopped reading.
- When another program fills a node's disk, writes get `OOM` for about 3 s before the node is failed over. At the disk's limit, writes that add no data can get `TRYAGAIN` or `OOM`.
- `--verify`, and a live import when it copies keys, take a round trip to Redis for each MiB, or for each 16 keys if its user may not call `MEMORY`.
- A running way back reads up to 1,000 key names a second on both sides, and compares all keys after Redis restarts or fails over. On a restored or recovered cluster, a new one takes about as long to start as `--verify`. After `CONFIG RESETSTAT` on an import's source, loading a shard anew needs `--mirror`.

## v0.2.0 (70cda98)

### New

- **[`baton gateway`](../docs/gateway.md)** shows a cluster as one Redis server, to [stock clients](../docs/clients.md). It hides a failure that ends within its timeout, and applies each write that it is sent [at most once](../docs/promises.md#p8-through-a-gateway-a-write-takes-effect-at-most-once).
  `baton up` starts one on the port below `--port`, if that is free, and names it in its `ready` line.
- **[Databases 1 to 15](../docs/databases.md)** each live in one partition, with no slot rule, so software written for one Redis server needs only its URL changed. `baton limit` gives one its own memory limit.
  Consumers get them only if they ask. The text of `CROSSSLOT` now points to them.
- **[`baton import`](../docs/moving-in.md)** copies a Redis or Valkey into a cluster, from RDB files or while it runs, and `baton follow --redis` keeps a way back.
  `DUMP` now gives Redis's payloads, of up to 512 MiB. `RESTORE` takes those as well as the ones that 679f921 gave, but 679f921 cannot read the new ones.
- **Tagged requests** let any client send a write again without its taking effect twice.
- **[Blocking pops](../docs/blocking.md)** on lists and sorted sets. Through a gateway, a failover costs a waiter neither its place nor its element.
- **[Publish and subscribe](../docs/pubsub.md),** plain, by pattern and sharded, and **key events** on Redis's channels. Through a gateway, a subscriber misses nothing in a failover.
  `CONFIG GET notify-keyspace-events` now gives `AKE`.
- **The map is pushed,** with `CLUSTER FOLLOW`. node-redis, and redis-py in RESP3, are told of failovers too, and so leave a frozen node by themselves.
- **[Sinks](../docs/consumers.md#sinks):** `baton follow` sends to Kafka, an HTTP endpoint or a program, and commits only what they accept.
- **[`CHANGES.CONSUME`](../docs/consumers.md#through-a-gateway)** makes any stock client a named consumer, through a gateway.
- **[Packed changes](../docs/streams.md#packed-changes)** make streams cheaper at both ends. The Go package uses them, and its `Connections` reads a node on several cores.
- **[`baton restore --at`](../docs/backup.md#restoring-to-a-moment)** makes a new cluster as of any moment since a backup, which undoes a stray `FLUSHALL`.
- **A user can be [limited](../docs/security.md#limits)** to reading, or to some key prefixes or databases. A right that a user gains at a reload reaches its open connections.
- **[Kubernetes manifests](../docs/kubernetes.md).** For their sake, `/readyz` also waits until the node's copies have caught up.
- **[`history-age`](../docs/history.md#a-limit-on-age)** says how soon a deleted value must be off every node's disk.
- **For [seat maps](../docs/recipes.md#keep-a-seat-map):** bitmaps, and the `HEXPIRE` family as in Valkey 9. Consumers can accept the ops `touch-fields` and `expire-fields`, and otherwise get patches.
- **Smaller commands:** `MEMORY USAGE`, `HSCAN … NOVALUES` and `ZSCAN … NOSCORES`. Scripts have `cmsgpack`, `cjson`'s settings and `WAIT`.
- **Status and the status page show [where the load is](../docs/monitoring.md#hot-and-large-keys):** each partition's rate and size, the hottest and largest keys, and the gateways. The page opens with the last 15 minutes drawn, and fits a phone.
- **[`SLOWLOG`](../docs/monitoring.md#slow-commands), and an [`INFO`](../docs/monitoring.md#info) that redis_exporter reads,** from a node or a gateway. Metrics count each command, hits, expiries and their lag, and a stopped script is logged.
  `total_commands_processed` now counts commands without keys too. `CLIENT LIST` shows a user its own connections without `admin`.
- **SIGHUP reloads** users, passwords, secrets, certificates and authorities. A user may have two passwords, and a cluster two secrets, so each can be [rotated under load](../docs/security.md#changing-credentials-without-a-restart).
- **Nodes can [change their addresses](../docs/production.md#when-addresses-change),** any number at once, given one live address or name in `--join`. A copy of a running node's folder exits, and says why.
- **`baton copies`** changes the number of copies. A cluster created without `--copies` on fewer than three nodes grows to three, and status warns until then.
- **Nodes [scrub](../docs/formats.md#scrubbing) their files** in the background, or at once on `baton scrub`, and mend what they find. Damaged files are named in the log, and counted in status and metrics.
- **The Go package `client`** has the connection, the reply parser and the map. The folder `library/` offers it and `changes` [without the server's modules](../docs/install.md#from-source).

### Failover

- A silent node is noticed after 50 ms, not 300, while writes wait for it. `failure-timeout` is now the least timeout, and nodes need not agree on it. Measured delays raise it, but one hiccup does not.
- Leases last a few round trips, whatever `failure-timeout` is, so a new active waits 16 ms for the old one's and not 150.
- Commands run while a partition's new epoch opens, and only their replies wait, so a pipeline is no longer held up by one partition after another.
- A node that comes back is refilled in waves. That takes about a second longer, and clients feel it far less.
- A killed node's ports close at once, however much memory it held. For that, each node on Linux has a second process, which shares its memory.
- A node that is much slower than its peers loses its roles, and status says why. One whose disk hangs sends clients on, and fails `/readyz`.
- A node that was taken for failed comes back as a replica at once. Only the role of active is withheld for a while.
- A node loads its data past the page cache, which is faster on a virtual machine. After a power cut, the voters that come back last no longer hold up the election.
- In a large cluster, the return of many nodes at once no longer unseats the controller.
- A lost dial is repeated after 100 ms, not a second, so links are back soon after a long cut.
- After a power cut, a partition no longer waits for one absent node while two of its copies are back and there is a controller. Status says when restarted voters block an election.

### Load and memory

- Healing, moves, backfills, snapshots and expiry go as fast as clients' latency allows, down to [stated floors](../docs/architecture.md#sharing-a-nodes-time). Copies are filled side by side, and past epochs no longer slow a fill.
- Consumers keep up in an overload, and a crowd of them falls behind instead of holding up writes.
- Scripts no longer starve a partition's snapshots, backups and expiry. Crowds of long commands, and long patterns, no longer fail a node over.
- Large requests, replies, scripts and stream batches wait for [one allowance](../docs/limits.md#memory), so crowds of heavy clients are slowed and no longer disconnected. The defaults fit a container of 512 MiB.
- No rebuild, drain, move or join fills a node to its memory limit. Nodes hold copies in proportion to their limits. If there is no room, partitions stay a copy short or the operation is refused, and status says why.
- The gaps that deletes leave between keys are compacted in the background.
- A small `APPEND` or `SETRANGE` on a long string logs only what it changes.
- Clients past the limit on open files are refused, and no longer make the node exit.

### Commands and connections

- `SCAN`, `KEYS` and `FLUSHALL` no longer miss a partition that moves.
- A pipeline that go-redis sends again no longer repeats its writes. For that, go-redis gets [`ASK` first](../docs/clients.md#pipelines), in place of `TRYAGAIN` or `CLUSTERDOWN`.
- Keys keep their lifetimes when the nodes' clocks are corrected, and `EXPIREAT`, `TIME` and streams follow the corrected time. A cluster or backup that once ran with clocks far ahead expires keys again.
  Status and metrics show each node's clock offset, and the alert `BatonClockWrong` reports one of over a second.
- `TIME` has microseconds, and no two scripts on a partition see the same one.
- Ranges of names, such as `ZREMRANGEBYLEX`'s, are right when the members' scores differ.
- `ZREMRANGEBY…` removes a range of any size. A `…STORE` command whose result is too large is refused as soon as that is known.
- A command no longer fails because many large keys that it names expire together.
- Lua agrees with Redis on `#` and `table.insert` of sparse tables, `%`, `math.log10`, `__len`, and `goto` as a name. A large number as a table's key costs no more than any other.
- At the memory limit, a script that has begun to write may finish, and `allow-oom` works.
- `MOVED` writes an IPv6 address without brackets, as Redis does. Under TLS, `CLUSTER SHARDS` gives `tls-port`.

### Consumers and history

- History that any copy holds stays readable after a move, a replaced disk, a restart of all nodes or a damaged file. A stream that needs it waits while it is fetched, and the cluster is not settled until then.
  A node that leaves a partition keeps its copy meanwhile, and while it runs, `baton remove` refuses it.
- Status, the log and the alert `BatonUnreadHistoryNearLimit` warn before a named consumer's unread history is trimmed.
- A move no longer starts again because the records that it needs were trimmed.
- A sink that stops in mid-snapshot, or before it hears of a restore or a forced recovery, is told again. This holds for names and for position files.
- Streams open however long the round trip between nodes is.
- Consumers follow the pushed map, and take over from a killed process at once.
- In the Go package, `Acknowledge` commits in the background, `CommitEvents` commits part of what was polled, and `InMemory` serves processes with no stored state.
- Events and JSON lines carry the history id. With a name, JSON lines carry the owner's token too.
- `baton follow` saves no position past what its reader has taken, leaves no torn line, keeps other partitions' positions under `--partition`, and exits on a signal while its output is blocked.

### Disks

- Every file says whose it is and where it belongs, so one that was put in another's place is refilled, not served.
- Damage to the journal costs only the partitions whose records it hit.
- A read that fails counts as damage, and one that hangs no longer holds up a stream.
- A disk that is nearly full trims history, even within `history-budget`, before it refuses writes.
- A full btrfs or ZFS disk, or a spent quota, no longer stops a node. File systems without `fallocate` work.

### Security and operation

- A node without passwords cannot join a cluster that has them, and a folder that had passwords does not start without.
- An HTTP request to the client port is closed before anything in it runs. Rights are checked again at `EXEC`.
- Failed logins under other names no longer lift the limit on guesses.
- A client without TLS is told so by a node that needs it. PEM files may have a byte order mark.
- `baton backup`, the operators' commands and `--join` refuse addresses of two clusters.
- A slow name server no longer keeps a node out. Failed lookups and rejected certificates are logged with their cause.

### Benchmarks and examples

- `baton bench onsale --mix hot` sends a fifth of the load to one event. `--resend` follows a write in doubt with a new one.
- `baton bench` sends its oldest request first and follows the pushed map, so it reports shorter waits after a failover.
- The programs in `benchmarks/` are one command, `go run ./benchmarks NAME`. Its `failover` times the slowest request of the whole load, through the fault and the healing.
- The indexer and the fraud scorer run as any number of processes, keep their state in memory and answer over HTTP. They no longer take `--dir`, `--db`, `--search` or `--dump`.
  Short Python and JavaScript examples replace `follow.js`.
