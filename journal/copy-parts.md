# Moving parts out of the copy

`partition.Copy` had 346 methods, and any of them could reach any field. A review asked for under 220, with the one lock kept, since that lock is what settles a stream's race with a role change.

**It now has 300.** Seven parts left, each with its own state, no lock and no pointer to the copy.

| Package | State | Invariant |
|---|---|---|
| `keys` | The store, how far it is applied, its owner, misfits | The keys equal the log up to one record, and have one owner. |
| `tables` | Ids and replies, the outbox, stamps, channels, the ledger's book | Each is a function of the log. |
| `names` | Named consumers, and what each request makes of one | Tokens only rise. |
| `waits` | Queues of blocked commands; watches | None outlives its epoch. |
| `clock` | The lag behind the node's clock; the estimate of the present | A partition's time never goes back. |
| `upkeep` | Holds, trims, removal, vetting | Nothing goes that has not been compared with the active's log. |
| `bookings` | Room on replicas for large writes | It had no tie to a copy at all. |

A part that must wake somebody appends to a list that it is given. One whose work may be long returns it (`keys.Work`), and the copy lends the keys and finds the thread.

Traces of two seeds in each of several simulator families were the same before and after each move, but for the addresses of functions that they print.

## Why not 220

About 100 of the rest are entry points, most of which lock, call one part and unlock. Most of the others change roles, the lead, followers or streams, and need the seal and the list of wakes together.

- Views such as `Copy.Names()`, which hold a pointer to the copy, would have moved 30 more by renaming them. They hide nothing, so they were not made.
- The line for the keys (`turns.go`) lends and regains them at nearly every step, and each regaining applies the log. As a part it would need callbacks for all that.
- The lead's steps (`admit`, `handOver`, `findStall` and so on) could be a part. They were left, since the short way for plain commands was being built on the same lines.

## What went wrong

The quick test of planted bugs checks only that their anchors fit. One bug named a field that had been renamed, and would have failed only in the full run. After a move, compile the planted bugs too.
