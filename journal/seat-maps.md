# Seat maps: bitmaps, and the deadlines of fields

A live seat map is a bitmap and a hash of holds, and without them a team keeps Redis running. All times here come from a machine of 32 cores whose
load average was 30 to 90, so compare them only with their neighbours.

## Where the deadlines live

A hash without deadlines had to cost nothing more, and the deadlines had to go through undo, snapshots and compaction. Only the last option was built.

| Option | Why not |
|---|---|
| In the field's item, as Valkey has it | Items never change while undo shares them, so `HEXPIRE` would copy the value. Thirty bytes of record could pin 16 MiB, the trap that [`APPEND` had](later-ops.md#in-the-store). |
| In the tree of ranks, which a hash does not use | Every hash with a deadline would be a large one: two leaves, over 2 KB, for a session with three fields. |
| The key's slot holds the soonest deadline | It makes the check free, but the key's own deadline would have to move, and all undo would learn of it. |
| A sorted set with the same key, in a second store | Chosen. |

The second store has the same seed, so one hash of the key serves both. Each of its keys has its soonest field's deadline, and the existing sweep finds what is due. It was
the option with the least new code, and it passed the store's model test, with undo, snapshots and compaction, on the first run.

| Bytes for each field of 8 + 16 | Without deadlines | With |
|---|--:|--:|
| 3 fields, key included | 43 | 78 |
| 20,000 | 63 | 147 |
| 1,000,000 | 66 | 160 |

A command on other keys pays one test for nil. Least of 60 runs, before and after 27f7d49: `GET` 126 and 132 ns, `SET` 238 and 226, `HGET` 140 and 150, `HSET` 584 and 527. That is within the noise,
but both reads were slower, so a call that had been added to each lookup was then removed.

The price is paid by those who use deadlines. The name is stored twice, and there are two trees to miss the cache in: 3.2 µs to expire a field among two million. A hundred packed deadlines are searched
from the start, twice, so `HEXPIRE` takes 11 µs on an active and a replica together, where `HSET` takes 3. Prefetching the descents of a batch is the next thing to try.

## When a million are due

A read must not merely hide a due field. After a failover to a node whose clock is a little behind, the field would come back. So the expiry is logged first, as a key's is.

| Option | Why not |
|---|---|
| Log one expiry, which pins the partition's clock, and hide the rest | Every way to read a hash would need a filter, and ranks would have holes. If all are due and the key is written, their expiries never reach a consumer. |
| Expire all that are due at each lookup | An `HGET` would take seconds on an event loop, and its record would not fit. |
| Expire the fields that a command names; for any other, a bounded number, and run it again | Chosen. Running again already existed, for a command that meets too many due keys. |

So `HLEN` is exact, though in Valkey it counts fields that have not been collected yet. It waits for that, in turns of 8,192 fields: with 1.5 million due, for 6.4 s, while writes to the partition's other keys took up to 180 ms.

That wait was later taken from `HLEN`, `EXISTS`, `TYPE` and `TTL`, since through a gateway it outlasted the timeout, and held up the link's other requests to that partition. For these four the first option has neither drawback:
they show no field, and the number that are due is one rank in the sorted set of deadlines. With 1.5 million due they took 9 to 27 ms on a busy machine. Commands that show or replace the fields still wait.

| One hash | Late at a consumer: median, most | Slowest write to that hash |
|---|--:|--:|
| 20,000 due over 5 s | 15 ms, 72 ms | 65 ms |
| 20,000 due at once | 79 ms, 120 ms | 26 ms |
| 2,000,000 due over 20 s | 39 ms, 154 ms | 100 ms |
| 2,000,000 due at once | 5.5 s, 11 s | 122 ms |

The last row is not on time for a consumer, though no command shows such a field meanwhile.

The expirer's window counts bytes, and a field is a tenth of a typical key, so it lets more work through at once. Counting each field as 200 bytes more was tried, with a million fields.
When all were due at once, it halved the writes' p99, from 44 to 22 ms, and doubled the time to 10 s. At 100,000 a second it left the p99 alone, and the median hold came 495 ms late, not 31. It was dropped.

## The ops

Deadlines could have been a third part of each member in a `put` or `patch`. That changes what every reader of a record parses. With an op of their own, and the rule that
setting a field takes its deadline away, a mirror into Valkey is `HSET` and then `HPEXPIREAT`.

A consumer that does not accept `touch-fields` still needs something at that sequence, and gets a patch of nothing. When the last fields expire, an `expire` of the key would have been one change, not two.
But it carries no value over 64 KiB, so a consumer would not learn which holds had ended.

The checker first treated every stream alike. But a stream without these ops shows an expiry as an `HDEL` that nobody sent. Such a patch is now compared with other streams, and never replayed.
Leaving it out altogether was wrong too: the transaction then had no end, and two seeds blamed a filtered stream.

## Bitmaps

`overwrite` began at 16 KiB, so each sale would have logged all of a 2.5 KB map. One write of a byte, on an active and a replica:

| String | Whole: ns, bytes logged | As an overwrite |
|--:|--:|--:|
| 128 | 216, 165 | 219, 42 |
| 256 | 222, 293 | 218, 43 |
| 512 | 276, 549 | 216, 43 |
| 1,024 | 291, 1,061 | 230, 43 |
| 2,500 | 332, 2,537 | 215, 42 |

Up to 256 bytes a whole string costs no more time, and no more of the journal than an ordinary write, and spares old consumers any recall. So bit commands use the op from 512. `APPEND` and `SETRANGE`
keep 16 KiB, since programs that already use them would gain little and their consumers would pay.

Recall reads every record between the consumer and the present, and did so for each change. A consumer 200,000 writes behind one map read about one change a second (27f7d49). Now a stream keeps the strings
that it has recalled until it has caught up, and reads 77,000 a second, which is 190 MB of puts. With `ACCEPT overwrite` it reads 870,000. So a map that takes over about 70,000 writes a second still needs the op.
So do more maps than fit in a connection's 2 MiB, since each is then recalled again.

Two things were missed at first:

- A script that sets each of 20,000 bits is 48 MiB as puts, which ended the stream. Nobody can see inside a transaction, so only a string's last change now has to be a put.
- Bitmaps brought recall into the simulator for the first time. One seed in 200 trimmed a record between its reading and its recall, and the stream ended as `unsupported`, for good, where `trimmed` was due.

## Beside Valkey

`benchmarks seats`, in microseconds for each command, pipelined on one connection. Baton syncs three copies, and Valkey none. Small is 20,000 bits or 100 fields, and large 8 MiB or a million.

| | Baton, small | Valkey | Baton, large | Valkey |
|---|--:|--:|--:|--:|
| `GETBIT` | 1.5 | 1.8 | 2.0 | 4.8 |
| `SETBIT` | 4.2 | 7.4 | 5.8 | 10 |
| `BITFIELD` | 7.0 | 7.8 | 10 | 6.9 |
| `BITFIELD_RO` | 1.9 | 2.4 | 2.8 | 2.9 |
| `BITCOUNT` | 2.4 | 1.8 | 1,900 | 460 |
| `BITPOS` | 2.3 | 2.1 | 1,600 | 970 |
| `BITOP` | 28 | 7.1 | 160,000 | 21,000 |
| `HTTL` | 4.7 | 1.5 | 4.7 | 3.8 |
| `HEXPIRE` | 24 | 4.8 | 40 | 9.8 |
| `HGETEX` | 19 | 7.9 | 27 | 13 |
| `HSETEX` | 30 | 9.5 | 33 | 14 |
| `HPERSIST`, then `HEXPIRE` | 42 | 14 | 42 | 23 |
| `HGETDEL`, then `HSETEX` | 90 | 21 | 45 | 18 |
| `MEMORY USAGE` | 1.8 | 2.8 | 1.8 | 16 |
| `HSCAN … NOVALUES` | 29 | 12 | 5.1 | 6.0 |

Another run differed from this by up to 2.7 times in single cells. `BITCOUNT` counts a word at a time, with no vector instructions. `BITOP` logs its whole result, where Valkey replicates the command.
