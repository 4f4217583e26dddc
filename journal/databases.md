# Numbered databases

## The problem

Twenty-five unmodified caches, session stores, limiters, locks and job queues were run against Valkey, one Baton node, and a filter before Valkey that enforced the gateway's slot rules.
The filter modelled refusals, not failures.

| Server | Packages that work |
|---|--:|
| One node, as it was | 11 |
| The gateway; with publish and subscribe and blocking pops | 13; 15 |
| Those, and numbered databases that keep the slot rule | 15 |
| Those, and `MULTI` split by slot | 17 |
| Those, and transactions across partitions | 21 |
| Those, and databases that are each atomic | 22 |

The rest send `SELECT 1`, or transactions and scripts across slots. Some failed silently: Keyv hid the refusal and kept old values. Some did harm: Django's `clear()` is `FLUSHDB`, which deleted sold seats.

Three cheaper answers lost there.

- **Splitting `MULTI` by slot.** Caches only batch with it, but queues need it. With RQ's enqueue replayed in the wrong order, none of ten jobs ran.
- **A prefix added by the gateway.** It cannot reach the key names that scripts build, as Bull's do.
- **Hash tags in each package's settings.** That reaches 21, but isolates nothing.

One slot had already taken two million keys at 145,000 pipelined writes a second, so one partition is enough for such packages.

## An extra partition, or a keyspace inside an ordinary one

The other design puts database N inside one of database 0's partitions, as a second table of keys. It was not built, since it loses on paper.

| | A keyspace in a partition | An extra partition |
|---|---|---|
| Store, records, snapshots | Each change and key needs a database number, and `clear` a scope | Unchanged |
| Consumers of database 0 | The stream must filter, and they see gaps in sequences | Unchanged |
| A busy cache | Shares a lock, a log and a history with 1/1024 of the seats | Has its own |
| Placement | One partition is suddenly many times the others, and cannot be moved without its slots | Moved by itself |
| Size and memory limit | Need new accounting within a store | Are the copy's own |
| Lists of partitions | Unchanged | Must not surprise old programs |

Only the last row counts against the extra partition. So `Partitions` still means database 0's, in the map, in status and on the wire, and the others come in new fields beside it.

## Laid out at first use

The first plan was to lay all fifteen out with the cluster. But an upgraded cluster and a restored old backup need to add them later anyway. With that mechanism there, laying a database out when it is first asked for takes only a trigger, and an unused one is just an entry of epoch 0.
It has no copy, no epoch in a failover, no file in a backup, and no part in any test. That last matters most: simulated clusters have 2 to 8 partitions, and would have had 17 to 23.

On a real cluster of three nodes and 1,024 partitions, idle time did not tell the two apart: 12% of a core with no database in use, and 11% with all fifteen. The first command took 7 to 11 ms.

It has three costs, each of which needed a rule.

- **An empty copy is ambiguous.** If all its nodes restart with nothing, a database that had served has lost its data, and must wait for an operator. One that never served should just start. The map had one flag for this, `Formed`. Each database now has its own.
- **A node's map may not show a new database.** A backup through that node would silently leave it out. So each node's census names the databases that it knows, and status lists them all.
- **`FLUSHALL` must find them.** Asking for all fifteen would lay them all out. So a gateway empties database 0 first, and then the databases that the answering nodes have told it of. A node empties those in its own map, wherever they are, since a cluster client's map does not name their actives.
  With fewer partitions than nodes, that could miss a database of which no active of database 0 had heard yet. So a database's first set always includes such an active, which must know of it before it can serve.

## One number for a place

Sessions and gateways route by slot in dozens of places. Passing a database beside each was the obvious change. Instead, slot s of database n is numbered n × 16384 + s, so routing, parking and refusals work unchanged, and only comparisons and the text of `MOVED` know.

One slot for each database would have been simpler still. It lost twice. `MOVED` must name the key's own slot, since clients patch their maps with it. And a read waits for the last write to its slot, so every `GET` of a cache would have waited for a sync.
A command on one key therefore keeps to its slot. Any other is *wide*: every later read waits for it. Forgetting that is a planted bug, which a focused test catches at once, and which took the simulator 1,311 seeds.

## Sweeps become plain commands

In database 0, `KEYS` and `FLUSHDB` walk over partitions in steps. Above it there is one partition, so the table of commands swaps in an ordinary keyed command that runs the same code to its end.
That made them atomic, usable in scripts and transactions, and exactly-once, with no code in the session or the gateway. The price is Redis's own: `KEYS` on a million keys held the database for 0.2 s (Valkey: 0.1 s).

## Placement and limits

Planning the databases together with database 0 would let fifteen empty ones crowd a node out of its few real partitions. So the same planner runs three times: for database 0, for the heavy databases, and for the rest.

A limit on the store's bytes alone would refuse the writes just after a `FLUSHDB`, since a cleared table is freed gradually. So at first it was not enforced while a store had much to free.
But writes that each deleted a large collection then passed for ever. Counting the garbage exactly would mean walking it, so the store may now grow by its limit once more while it frees, and no further.

## What it costs database 0

The versions before and after, each as three nodes and a gateway, served 40,000 operations a second at the same time (`baton bench kv --rate 40000`). The figure is processor time for each operation, after over before.

| | Pairs | Median | Range |
|---|--:|--:|---|
| Nodes, with direct clients | 8 | 0.985 | 0.945 to 1.052 |
| Nodes, behind a gateway | 7 | 1.005 | 0.982 to 1.049 |
| The gateway | 7 | 1.016 | 0.943 to 1.030 |

No cost shows, though the noise could hide about 2%. The machine was overloaded. A first try ran the two in turn, and the same binary then took anything from 30 to 54 µs.

## Wrong guesses

- Entries of epoch 0 looked harmless. But two loops over the map took them for partitions in trouble. One kept the least number of copies from ever rising, which the simulator found in its fixed sample. The other had `FLUSHALL` wait for databases that did not exist. `Map.Used` is now the way to loop.
- The checker first took an `MSET` in a database apart by group, as it does a gateway's, and then complained that the parts were saved together.

## Speed beside Valkey

Operations a second in database 1, from `valkey-benchmark --dbnum 1 -c 64 -P 16`, as the median of three runs. Baton had three nodes of two workers each, and synced every write on all three.
Valkey 9.1 was one server with `appendfsync always` and no replica. The machine's 32 cores were overloaded with other work, so take these as rough.

| Command | Valkey | Baton's active | Through a gateway |
|---|--:|--:|--:|
| `SET`, 256 bytes | 198,000 | 137,000 | 96,000 |
| `GET`, 256 bytes | 210,000 | 200,000 | 127,000 |
| `MSET`, ten keys | 22,600 | 20,300 | 21,400 |
| A script that writes two keys | 45,900 | 24,800 | 26,700 |
| `SET`, 16 KiB | 9,100 | 10,100 | 10,300 |
| `GET`, 16 KiB | 79,600 | 66,900 | 20,600 |
