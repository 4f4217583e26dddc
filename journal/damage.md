# Believing a file, and finding damage in time

## The problem

Checksums showed that a file was whole, but not that it was the right one. Four experiments on the first release showed what that leaves open:

- One partition's snapshot was copied over another's on a stopped node. The node served and streamed the wrong keys, a refill spread them, and status said healthy.
- A read that failed with `EIO` was not taken for damage. Backfills tried it for ever, and nothing was logged.
- A read that hung left a `CHANGES.READ BLOCK 100` unanswered for 21 s.
- Bits were flipped in files that nobody read, on each node in turn. The next restart lost 868 of 874 keys.

## Labels

Each block file begins with a label: cluster, node, and partition or segment number. The checksums were chained already, so every later block
is bound to the label and to its position at no further cost. A segment's pieces are bound through the checksums in its index.

The label is an ordinary first block, and not a longer preamble. The first release believes a version only once the first block's checksum holds.
With a new preamble it would have taken a new folder for a damaged one, and emptied it, where now it refuses to start.

Labels brought a danger of their own: a node with another's identity file finds all its own files foreign, and would discard them. So the identity that counts
is the one that most labelled files name, and if neither identity file is that one the node refuses to start.

A label cannot show that a file is an older one of the node's own. A running node compares it with what it last wrote. For a stopped node it is an old disk,
which the protocol allows for anyway.

**Old folders.** Labelling files lazily, as they are rewritten, costs nothing at the upgrade. But a quiet partition's snapshot may never be rewritten, and a
file with no label would have to be believed for ever. So the first start copies every file, and labels the identity last; from then on no label means damage.
A snapshot that was misplaced before the upgrade must not be given the label of its wrong place, so its keys are checked against the partition's slots.
An empty one cannot be caught that way.

## Reads that hang

A deadline in each reader (streams, fills, backups, the scrub) would have been four mechanisms, and each would have had to abandon a thread that owns its buffers.
One wrapper of the disk does it instead: the read runs on its own thread, into its own buffer.

| Reading 64 KiB from the page cache (`BenchmarkRead`, one short run each, on a busy machine) | Plain | Guarded |
|---|---|---|
| Always on another thread | 10.3 µs | 22.0 µs |
| First trying `preadv2(RWF_NOWAIT)` on the caller's thread | 8.7 µs | 9.5 µs |

A backfill has its pieces prefetched, so the second form takes the thread only for reads that wait for the disk anyway.

The first plan was to treat a late read as damage, so that it would be mended. That is wrong: a network disk that stalls for a minute
would make a lone node give up history that is all there. A late read now proves nothing. If it ends in `EIO`, the guard remembers that, since a drive takes far longer to
give up on a sector than any caller waits, and nobody would otherwise see the error. If it does not end, the node fails.

## The scrub

A running node has every key in memory and peers with its history, so all damage can be mended then, and much of it cannot after a restart. Hence a scrub, and
the rule that it mends from memory wherever it can. A segment's index is kept in memory for that, at 70 bytes a piece: otherwise a bit in the index
would cost records that are all still readable.

At a start, a segment with a bad index used to make every copy on the node disown its history. Now those copies are only marked as not to be trusted in a recovery.

The pace (16 MiB/s in a pass, 2 MiB/s on average) is a judgement, and was not tuned.

## What the test of every kind of damage found

`TestEveryKindOfDamageToEveryKindOfFile` ends each case with a power cut, and requires the restart to find nothing. That caught a snapshot which counted as mended
before its new name was durable. A snapshot's rename had never needed a sync, because the old file was as good; after damage it is not.

## Full disks

The journal is a ring so that writing it never needs space, but btrfs and ZFS copy on write. `chattr +C` would avoid that on btrfs alone, and turns off its own checksums.
Instead an overwrite that fails with `ENOSPC` waits and is repeated, and the node is dropped from its sets like any with a slow disk. A failed sync still stops the node.
This was tested on the simulated disk only.
