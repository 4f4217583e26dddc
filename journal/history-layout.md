# History is one segment file per checkpoint

A node has one journal, so that one sync saves a batch from all its partitions. But a backfill or a move wants one
partition's records, and the journal holds them shuffled among all the others. Something has to regroup them without
slowing the journal's syncs, which every write waits for.

We chose segments (D below). Of the layouts that can read one partition cheaply, they take the least CPU and, flat out,
leave the journal the lowest commit p99. They lose to a retained journal on the cost of writing, and to per-partition files on every read.

## The options

All four are in commit `9a1097a`, under `experiments/layouts`; `run.sh` there repeats every run. A checkpoint is 48 MB of
records. The journal is written with `O_DIRECT` and `fdatasync`, and is a fixed ring except in B.

- **A: a file per partition.** Buffered appends of up to 256 KiB. A checkpoint syncs all files, 16 at a time. A trim punches holes.
- **B: an index into the retained journal.** Nothing is written twice. The journal grows by fallocated files, and memory holds a
  4-byte offset per record. Reads join records less than 64 KiB apart. A trim deletes the oldest file.
- **C: Pebble 2.1.7,** keyed by (partition, index), with no WAL or compression, 32 KiB blocks and two compaction threads.
  A checkpoint flushes. A trim is a range deletion per partition.
- **D: segments.** A checkpoint writes one immutable file with `O_DIRECT`: every partition's new records, together, in
  checksummed pieces of up to 256 KiB, and an index. A trim deletes the oldest file.

## The runs

Records are 320 incompressible bytes, with keys from Zipf 0.99 over 1M, scattered over the node's partitions: 51 is a node's share in a
60-node cluster, and 1,024 is a lone node. *Paced* runs write 576 MB at 100,000 records/s; they aimed for a commit each
millisecond and made one every 1.3 to 1.7 ms. *Flat out* runs write 1.5 GB in commits of 2,048 records, and then backfill and trim with
the page cache dropped. A backfill checks each record's checksum and order. "One" is the partition of median size. "All" goes partition by
partition, except that B gets its best case, a single scan.

Each figure is the median of three alternating runs, with the worst in brackets. They include the journal, which alone took 2.4 µs of CPU a
record with a commit p99 of 0.83 (1.43) ms when paced, and 0.23 µs and 0.8 (1.1) ms flat out, at 3.07 million records/s.

**51 partitions** (the median one holds 23.8 MB)

| | A: files | B: index | C: Pebble | D: segments |
|---|--:|--:|--:|--:|
| Paced: CPU per record, µs | 2.9 (3.2) | 2.6 (2.8) | 10.4 (12.1) | 2.7 (2.8) |
| Paced: bytes written per record | 655 (656) | 333 (334) | 1,740 (1,826) | 654 |
| Paced: commit p50, ms | 0.30 (0.34) | 0.35 (0.45) | 0.31 (0.52) | 0.28 (0.29) |
| Paced: commit p99, ms | 0.83 (2.01) | 0.69 (3.02) | 1.13 (5.64) | 0.92 (1.35) |
| Paced: longest commit, ms | 7 (10) | 4 (12) | 9 (90) | 10 (44) |
| Flat out: million records/s | 1.92 (0.86) | 2.42 (2.11) | 0.70 (0.53) | 1.93 (1.90) |
| Flat out: CPU per record, µs | 0.69 (1.52) | 0.29 (0.34) | 6.57 (8.07) | 0.63 (0.64) |
| Flat out: bytes written per record | 641 | 320 | 1,600 (1,623) | 640 |
| Flat out: commit p50, ms | 0.44 (0.48) | 0.62 (0.67) | 1.63 (1.71) | 0.73 (0.81) |
| Flat out: commit p99, ms | 5.4 (6.8) | 1.4 | 6.5 (7.1) | 1.5 (1.7) |
| Index for 1.5 GB, MB | 0.1 | 19.7 | 0.9 | 0.3 |
| Backfill one: ms | 13.1 (14.0) | 1,252.5 (2,348.1) | 48.3 (48.7) | 32.3 (33.2) |
| Backfill one: MB read | 23.8 | 1,251.6 | 43.4 (51.7) | 23.9 |
| Backfill all: s | 1.5 (2.1) | 2.1 (2.5) | 2.8 (4.7) | 2.0 (2.1) |
| Backfill all: MB read | 1,488 | 1,488 | 1,520 | 1,488 |
| Trim 48 MB: ms | 23 (34) | 9 | 23 (1,834) | 9 |
| Trim: MB written | 0 | 0 | 0 (386) | 0 |
| Trim: MB freed | 48 | 48 | 0 | 48 |

**1,024 partitions** (the median one holds 0.9 MB)

| | A: files | B: index | C: Pebble | D: segments |
|---|--:|--:|--:|--:|
| Paced: CPU per record, µs | 4.5 (5.1) | 2.6 (2.8) | 12.2 (12.7) | 2.8 (3.0) |
| Paced: bytes written per record | 682 (684) | 333 (334) | 1,770 (1,775) | 654 (655) |
| Paced: commit p50, ms | 0.29 (0.33) | 0.37 (0.38) | 0.31 (0.32) | 0.29 (0.32) |
| Paced: commit p99, ms | 1.91 (2.29) | 0.98 (1.04) | 1.40 | 0.99 (1.32) |
| Paced: longest commit, ms | 8 (15) | 4 (6) | 9 (11) | 7 (11) |
| Flat out: million records/s | 1.11 (1.02) | 2.16 (2.12) | 0.57 (0.47) | 1.87 (1.77) |
| Flat out: CPU per record, µs | 2.08 (2.48) | 0.33 (0.34) | 7.63 (9.01) | 0.76 (0.77) |
| Flat out: bytes written per record | 665 | 320 | 1,540 (1,579) | 640 |
| Flat out: commit p50, ms | 1.47 (1.49) | 0.66 (0.67) | 1.15 (1.16) | 0.75 (0.77) |
| Flat out: commit p99, ms | 3.2 (3.8) | 2.2 (2.5) | 8.6 (9.9) | 1.5 (1.6) |
| Index for 1.5 GB, MB | 0.1 | 20.2 | 0.9 | 1.1 |
| Backfill one: ms | 1.7 (1.9) | 201.4 (211.0) | 7.3 (9.2) | 4.5 (4.7) |
| Backfill one: MB read | 0.9 | 20.8 | 1.6 (5.2) | 1.0 |
| Backfill all: s | 1.3 (1.5) | 2.2 (2.4) | 2.5 (4.8) | 3.7 (4.3) |
| Backfill all: MB read | 1,490 | 1,488 | 1,521 | 1,488 |
| Trim 48 MB: ms | 184 (193) | 12 (14) | 2,767 (2,959) | 10 |
| Trim: MB written | 0 | 0 | 660 (728) | 0 |
| Trim: MB freed | 46 | 48 | 7 (-63) | 48 |

Pebble's top rate leaves out the 3.6 to 5.9 s of compaction that it still owed at the end; its CPU and bytes include them. Its
trims either did nothing yet or set off a compaction, which once left more on disk than before. Its index is its tables' index blocks, without memtables or
cache. A's is computed, at 16 bytes a piece.

## Why segments

- **B is the cheapest to write and the dearest to read.** It halves the bytes written, but to deliver one partition it read 53 times
  that partition's size at 51 partitions and 23 times at 1,024. Moves and refills do just that, and often after a failure. Its index also grows with every
  record: 13 MB per GB of history, against D's 0.2 to 0.8.
- **C sorts what is already in order.** It took four times D's CPU when paced and ten times flat out, and wrote about 2.5 times the bytes.
  Deleting history does not promptly give space back, which is what a full disk needs.
- **A is the real rival.** At 51 partitions and 100,000 records/s we cannot tell it from D. But a checkpoint costs it a sync per
  partition: at 1,024 it takes 1.6 times D's CPU when paced and reaches 60% of its top rate, and a trim takes 19 times as long. Flat out, its
  commit p99 is 3.7 times D's at 51 partitions and 2.2 times at 1,024. A crash also leaves it a torn tail per partition, where D has one unfinished file.

## What segments cost

- **Reads are 1.3 to 2.8 times slower than A's.** The prototype reads one piece at a time, while A gets the kernel's readahead (8 MB on this disk). The worst case,
  all of 1,024 partitions in turn, ran at 400 (343) MB/s, and one median partition at 200 MB/s. Smaller checkpoints would mean smaller pieces
  and slower reads. We did not try reading several pieces at once.
- **Every byte is written twice.** Where disk bandwidth is the limit, B would take twice the load.
- **Trimming is by age, for the whole node.** One partition's space cannot be freed alone, and a consumer that holds back one partition holds back all.
- One paced run had a 44 ms commit. We do not know whether D or a neighbour caused it.

## The journal alone

Commits of 32 KiB, back to back, on a newly fallocated ring. All four ways wrote the same bytes.

| | Lap | p50, µs | p99, µs | CPU per commit, µs |
|---|---|--:|--:|--:|
| `O_DIRECT`, `fdatasync` | first | 243 (249) | 513 (539) | 165 (172) |
|  | later | 154 (159) | 286 (487) | 84 (87) |
| `O_DIRECT`, `O_DSYNC` | first | 249 (269) | 420 (729) | 177 (197) |
|  | later | 157 (175) | 403 (554) | 109 (114) |
| buffered, `fdatasync` | first | 357 (359) | 541 (1,020) | 197 (205) |
|  | later | 170 (176) | 318 (349) | 114 |
| buffered, `O_DSYNC` | first | 346 (403) | 611 (1,106) | 226 (258) |
|  | later | 173 (190) | 338 (622) | 112 (129) |

- **The lap matters most.** The first write to a fallocated block must also record that the block now holds data, which costs 1.6 to 2.1 times the
  latency and 1.6 to 2.0 times the CPU. So reusing a ring pays, and filling it with zeros once would spare a new node the slow lap. B never leaves its first lap.
- **`O_DIRECT` wins less than one would guess.** It is clearly ahead only on the first lap. Later its medians are better, but the runs overlap.
- **`O_DSYNC` saves a system call and no time.** This disk has no forced-unit-access writes, so both ways end in a cache flush. A disk that has them may differ.
- **A commit costs about 85 µs of CPU, and more after a sleep:** paced, the journal and its driver took about 350 µs a commit. That is most of the
  paced CPU of A, B and D, so at this rate the number of commits matters more than the choice among those three.

## How far to trust this

The machine was a shared 32-core AMD EPYC virtual machine with a virtio disk, and other work ran throughout (load average 0.5 to 6.8). Each run had
`GOMAXPROCS=3`. Differences smaller than the spread in brackets mean nothing.

- The file system was ext4 **without its own journal**. With one, syncs that change metadata should cost more, most of all in A and B.
- CPU and bytes are what the kernel charged to the process, system time included. Kernel threads and the hypervisor are left out.
- "Cold" means the guest's cache. The host's may have served reads, which would flatter the small reads of B and D.
- 1.5 GB is little for Pebble, whose compaction grows with its size, and we tried one tuning of it, without value separation.
- No run read and wrote at once, and none tested recovery.
