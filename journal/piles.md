# Piles: replicas, applying and streams

Replicas and streams took 4,920 of the nodes' 19,080 instructions for an on-sale operation. A replica spent 3,800 on taking one record, which is 340 bytes to check and copy: it locked the copy, appended to its log, its tables and a frame, and prefetched all of those.

**They now take about 3,050. That saves saturated nodes about 8% of their time, and the rate rose by about 5%.**

## What each change gains

Instructions are from `scripts/cost pipelines/nodes`, as each change came on top of the last.

| Change | The nodes' total | |
|---|--:|---|
| Before | 19,082 | |
| Piles | 17,114 | Taking fell from 2,293 to 1,052. About 700 more left the stages of links, which this did not touch. We did not find why. |
| One decoding and hashing; fields written over; numbers with no loop | 16,437 | Applying fell from 1,677 to 1,120. |
| Streams in one pass, with kept headings and addresses | 16,326 | Streams fell from 857 to 755. |
| Replicas ticked as seldom as at rest | 16,538 | The count **rose**: ticks are not in it, and had been doing some of the applying. |
| A reply stored in place of the one that it frees | 16,445 | Actives gain too. |

Times are from a quiet machine, with the links' short way in place. Three nodes had one worker and one core each, and folders in memory. A gateway of four workers carried `bench onsale` with 256 connections of 32 for 6 s, and every run passed its checks. The builds ran in random order.

| Build | Thousands of operations a second, in two sets of four runs | Medians |
|---|---|--:|
| With all of this | 450, 458, 472, 469; 453, 444, 471, 444 | 464; 449 |
| Without piles | 423, 497, 463, 473; 438, 445, 469, 454 | 468; 450 |
| Without the quicker applying | 435, 460, 433, 452 | 443 |
| Without the streams' pass | 378, 468, 451, 475 | 459 |
| Without the rarer ticks | 453, 536, 471, 474 | 473 |
| With none of it | 448, 430, 428, 476; 403, 453, 440, 413 | 439; 427 |

**The rates cannot tell the single changes apart,** and piles show no gain in them at all. So the second set was profiled. Its shares repeat within a tenth, and each is scaled by that of the front end, whose code was the same.

| Share of the nodes' samples, % | None | All | Time, scaled |
|---|--:|--:|--:|
| Replicas taking, without their sockets | 9.6 | 6.7 | 0.64 |
| Replicas applying | 5.7 | 3.7 | 0.59 |
| Streams | 6.2 | 5.0 | 0.74 |
| Ticks, without the taking and applying in them | 1.9 | 1.4 | 0.67 |
| The front end | 44.3 | 48.4 | 1 |
| **All** | 100 | 100 | **0.92** |

By that measure piles alone save 5%.

### What remains

A replica must touch about 19 cold lines for a record: its place in the log twice, a slot and an entry. At 20 ns each, and with 600 instructions, that is 0.3 µs an operation by estimate. It takes 0.6.

With `go run ./benchmarks onsale --cases pipelines`, on a real disk, the nodes' samples were: the front end 40%, the event loop and Go's runtime 14, the journal 13, sending and receiving packets 13, replicas' taking and applying 8, streams and their reminders 5.5, ticks and control 3, and checkpoints 2. So what is left of replication is mostly the kernel's.

## The design

A following copy lends its link a **row**: the spare memory at the end of its log, its next index, its epoch and its generation. `Copy.lock` shuts the row and takes its records in, and `unlock` opens it. `partition/pile.go` has the rest.

| Design | Verdict |
|---|---|
| A ring of 8 MiB for each link, with rows that list offsets | The prototype. It copies each record once more, must sweep old rows before it wraps, and takes 0.5 GB with sixty links. |
| **Records go straight to the log's spare memory** | It stands. That memory is counted already, and a row needs no sweep. When a chunk is full, one entry goes to the copy and makes the next. |
| Stop a batch at the first entry that no row takes | Not built. It would throw away the prefetching for the rest. Such entries are put aside instead, and their partitions' later ones follow by themselves, since the row's next index has not moved. |
| Never store a reply that a later floor of the same run frees | The prototype. Left out: storing now costs about 120 instructions a record. |

A row takes only single records of changes, with no tie or mail, and checks them as fully as the copy would. The prototype skipped that, which saves about 200 instructions a record.

## What went wrong

- **The prototype journalled the active's saved point.** A restart believes that. If a forced recovery then cut the copy back to the lower point that it knew, a replay would skip the records that replaced those. We found this by reading `replay`. The row now writes its own point into the entry.
- **We first kept only two marks for each row,** and so a lower bound on what was synced. That is safe, but the simulator demands that a member knows what it has synced, and failed at once. Each record now has its batch's number.
- **A row delayed the freeing of memory.** A debt is freed when the next record brings the saved point, and that record sat in a row, so a lender refused writes for which it had room. A gateway test found it. No row opens now while a table, a reply or a large record waits for the saved point.
- **A tick would have waited for a link's thread that had lost its core,** since locking a copy now takes the pile's lock too. `Pinned` looks at both.
- **Ticks took in most rows.** A partition gets about ten records in 100 ms, so the control thread read them cold, and the link read them cold again to apply them.

## Ticks

On a crowded machine, with two builds at once at 50,000 operations a second, rounds of ticks were 11 to 12% of the nodes' samples.

| Design | Share, before and after (one pair each) | |
|---|---|---|
| Prefetch each copy and its parts, three ahead | 10.9, 9.9 (closed loop) | Dropped: [the patch](patches/prefetching-ticks.patch). The prefetches themselves stalled. |
| **Replicas every 500 ms, as at rest, and actives every 100** | 11.9, 7.6 | Kept. Any doubt, shortage or late link still gives every copy a tick at each heartbeat. |

A quiet replica may now apply its records, and so count their memory, up to 2 s late in place of 1.2. That is at most about 64 KiB for each copy, and was already so at rest.

## Streams

The prototype prefetched by reading the log without its lock, which is a data race. A stream now notes the addresses of its next record while it has the lock, and prefetches only those.

Listing a stream at the write, and not when that is saved, would spare most reminders. It would also add empty visits. We estimated a gain of under 1%, and did not build it.

## Not done

The bytes written to disk are unchanged. [The earlier entry](bytes-to-disk.md) still holds: what is left needs a new layout or breaks a promise. A checkpoint reads its records twice, since a segment's checksums come before them.
