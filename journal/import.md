# An import replays commands, and copies a key wherever that might go wrong

A team on Redis could get no data in: `RESTORE` took only our own payloads. It could not undo a cutover either.

## The format

We wanted a library. `hdt3213/rdb` and `upstash/rdb` were not available to us, so we never tried them. `cupcake/rdb` was, but its last change is from 2016, before
listpacks. So `front/rdb` is ours, in about 950 lines. That also let `RESTORE` have what a client's input needs: no length is believed before its bytes have come.
It is tested on files that Redis 6.2, 7.0 and 8.8 and Valkey 9.1 saved. Three things were not obvious:

- Redis and Valkey gave the numbers from 22 up different meanings, and a payload has no name in it. Only its version tells them apart, since Valkey jumped to 80.
- A value has no length. To report a stream and go on, one must walk all five of its layouts.
- LZF expands 88 times. `RESTORE` had judged by a payload's length whether it was too long for an event loop, so 40 KB could have held one for millions of members. It now adds up the lengths inside.

A file is read twice, so that a damaged one loads nothing.

## Following a source

The hard part is expiry. A Redis replica expires nothing until its primary says so. Baton goes by its own clock, so a renewal that is made just before a deadline, and arrives just after it, finds no key.
During a long load every session with a sliding deadline is in that position. We thought four designs through, and built only the last.

| Design | Why not |
|---|---|
| Replay every command | It loses those keys. With the probe below taken out, the cluster test ended with 110 wrong keys of 26,413. It also has no answer to a command that we lack, or one across slots. |
| Push every deadline centuries out, and bring them back at the end | The pass over all keys falls inside the cutover, and a killed import leaves keys that never expire. |
| Treat the stream only as a list of changed keys, and copy those | It is the simplest, and is safe to repeat. But the source stops while it dumps a key, so one busy leaderboard would stop it all the time. |
| **Replay, and copy when in doubt** | It stands. |

A command on a key that may have had a deadline goes behind a probe, in one transaction. If the key was missing, or Baton refuses the command, the key is copied from the source together with the source's offset,
and its commands up to that offset are passed over. One remedy thus covers late arrivals, missing commands, slots, oversize requests and Redis 6's relative deadlines.

A probe cannot tell a key that has expired from one that is new, so at first every new key would have cost the source a `DUMP`. Exact deadlines in the importer would need memory for each key, and a parser for each command.
A fixed table of two bits a key, which only ever errs towards a copy, does enough.

Exactly-once through Baton's failovers is the gateway's, run inside the process. Even its `UNKNOWN` needs no code, since that is one more reason to copy.

Shards' streams have no common order, so a key that migrates could be restored by one and then deleted by the other. We stop with an error rather than order them.

The link is drained to disk at once. Otherwise the source would buffer its writes for the whole load, and drop us at 256 MB, again and again.

### Speed

At first each key was a request. Gathering keys by slot into transactions took the nodes' processor time for a million strings from 19–21 s to 14 s, and raised the importer's from about 5.4 s to 7 s.
The machine was too busy for the wall times to differ reliably: 4.1 s twice before, and 3.2 and 4.7 s after.

One goroutine reads a snapshot, and for a million small hashes it took 4.5 s of processor time. A seventh of that was the library's CRC, which is slow for short inputs. Our own tables, and using
the bundles' memory again, together brought it to 3.3 s. Decoding on several goroutines is the next step, should the nodes ever outrun it.

No run had a quiet machine. Besides the [published medians](#figures-of-the-benchmark), the same code gave 184,000 strings and about 130,000 hashes a second while three times as many threads wanted to run as there were cores.

## The way back

Puts, and patches of hashes and sets, may be repeated in order. A list's splice may not, and it cannot be skipped alone either, since a repeated put before it takes the list back.
So all changes go by a position that Redis stores with them, in one script. A cluster's script reaches one slot, so there is a marker for each.

Expiry is the same trouble from the other side, and has the same remedy. Our reads give no sequence, so a copy is bracketed by two `CHANGES.LOG`s, and a change between the two has the key copied again.
Sending the whole partition again would have needed no new code. But a node's snapshot may be old, so it is followed by renewals of keys that have long expired, and the repair would call for itself.

What the tests found:

- A rollback and a later `FLUSHALL` in one batch were merged into the `FLUSHALL`, which trusts the marker. A restart from a snapshot then refused to run.
- After one script has crossed slots, Valkey 9.1.0 in a cluster fails every later script with "non local key". Our random commands did that to the source, and the way back could then not write to it.
- Redis refuses a field's deadline after the year 4199, which Valkey and Baton take.

## Can the tests fail?

We took out nine mechanisms, one at a time. The random writes caught the key's probe, the markers, the script's check for missing keys, and the dropping of a partition. They missed the probe of fields, and on both sides
the passing over of changes that a copy has already, because those need a backlog of several batches. Each now has a scripted case, as do a copy that holds writes which the source's failover then loses, and a stale key that is renamed.

## Not done

An import keeps no position, so a killed one starts again.

## Figures of the benchmark

The figures are from `go run ./benchmarks moving`, with a million keys and four nodes on 6 cores of a 32-core EPYC. The first two rows are from a quiet machine, and a slow one gave 100,000 to 120,000 for strings. The rest are from a busy one, so they are rough.
Each is for a whole command, from its start to its exit. An import's target is 200,000 keys a second.

| A second | Strings of 256 bytes | Hashes of 8 fields, with deadlines | Runs |
|---|--:|--:|---|
| Keys imported from a file | 285,000; worst 216,000 | **174,000: missed** | Median of three, at 4bd60f0 |
| Keys imported from a live Valkey | 282,000; worst 280,000 | **173,000: missed** | Likewise |
| `INCR`s followed, from one primary | 140,000 | 88,000 | One, at 27cf72c |
| Keys verified | 55,000 | 73,000 | Likewise |
| Keys followed back, from a snapshot | 100,000 | 56,000 | Likewise |

That one run also timed single keys. Baton's `RESTORE` is synced on three copies, and Valkey's is not saved at all. The small values went in pipelines of 256.

| Value | `DUMP` | In Valkey | `RESTORE` | In Valkey |
|---|--:|--:|--:|--:|
| A string of 256 bytes | 3.4 µs | 3.3 µs | 16 µs | 2.3 µs |
| A hash of 8 fields | 3.8 µs | 3.1 µs | 30 µs | 2.8 µs |
| A string of 8 MiB | 26 ms | 67 ms | 77 ms | 20 ms |
| A hash of 100,000 fields | 33 ms | 37 ms | 85 ms | 27 ms |
| A sorted set of 100,000 | 14 ms | 11 ms | 116 ms | 48 ms |
| A list of 100,000 | 21 ms | 18 ms | 65 ms | 4.8 ms |
