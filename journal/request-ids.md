# Numbered writes

A client that resends after a broken connection may run a write twice. Through one kill, ioredis counted 16 too many and dropped 16 people from a waiting room, with no error.

## The rules

A first sketch let a write create its id. A model showed that an id which had been forgotten then looks new, and its write runs again. The rules that we built come from that model,
which has a counterexample for each one taken away. These were the surprises:

- **Failures must be logged too.** If an `OOM` or a failed `SET NX` uses no number, a late original can run after its client was told that it failed. So a write that changes nothing now costs a sync.
- **`gone` needs a lease.** A deposed active does not know the ids that its successor opened.
- **A write that is given up stays queued, and is sent empty.** Otherwise it could land after its client's later commands.

## Where the table lives

| Option | |
|---|---|
| As hidden keys in the store | Undo, snapshots and fills would come free. But every write would be two, and ids may cost only 5%. Not built. |
| A table as of the saved point, and a list of unsaved changes, as named consumers have | Each lookup would search that list, which for a hot partition has thousands of entries. Not built. |
| **One table as of the log's end, in which each fact carries its record's index** | Chosen. A cut walks the table, which is rare, and a snapshot leaves out what is newer than its keys. |

We first meant to drop replies as soon as a floor passed them. But a pending copy can hear of the floor before it knows that those records are saved, and its snapshot would then have been ahead of its keys. A reply now goes only once it is saved too.

The outcome is a trailer on the write's record, and a bit in its kind. So the code that applies, watches and streams changes did not change. It costs 23 bytes and the reply.

A table can outgrow the 64 MiB of a snapshot's block. Refusing writes past a size would have let one dead client block a partition for ten minutes, so the table has blocks of its own. Backups leave it out: after a restore every id is `gone`.
