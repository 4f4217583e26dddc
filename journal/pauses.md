# What holds a write for 20 ms

No snapshot or collection may hold a request for more than 20 ms. A lone node at 50,000 writes a second showed 34 to 38 ms on tmpfs and 111 ms on disk, and we suspected the collector
and the snapshots. We listed every long state of every goroutine in execution traces, and sampled kernel stacks. It was neither. Figures are from the busy machine unless they say otherwise.

## Fresh huge pages in the Go heap

Workers were *running* for 8 or 17 ms in the middle of a write. The kernel's stacks put 369 ms of 14 s in huge-page faults under the copy into a partition's log, with its lock held.
We had [asked for huge pages under the heap](write-path.md#kept), and had warmed only the keys' memory. A new chunk of that also began with a cold page.

| Option | Why not, or what it gave |
|---|---|
| Small pages | Not timed again: huge ones were part of a gain of a quarter in throughput. |
| Small pages first, collapsed later | On paper: the collapse copies into a fresh huge page while the old ones are unmapped, which is the same stall. |
| Warm by allocating and touching | On paper: it pushes the workers' allocations onto the cold pages above. |
| **Populate up to the heap's goal after each collection** (059e152) | The longest write while growing, on tmpfs: 28, 15 and 26 ms before; 7.5 and 8.3 after, but 8 to 26 in runs of only the first second. |

The runtime reuses its lowest addresses, and the heap stays under its goal until the next collection, so the pages that will be needed are known.
The catch is that the runtime returns only pages that it has used. A quiet node therefore allocates them all once before it gives them back. At rest a key costs about the same,
but while loading it went from 500–530 bytes to 490–640. The thread rests after each cold page: in the traces a sync ended just as a page did, so it seems to have been waiting for that core.

## Nobody else waits for a huge page

Warming ahead was not enough for a failure timeout of 50 ms: [a heavy command outruns it](failure-detection.md#a-node-that-slept-through-its-heartbeats). And the warming did harm of its own.
One goroutine took 300 fresh huge pages, while another stopped the world and called `mmap`, as the runtime does when it grows. Each cell is the other's median and 99th percentile in ms, in one run with two runnable threads to a core.

| The page is taken | Stopping the world | `mmap` |
|---|--:|--:|
| By a plain write, as a worker did | **12, 55** | 0.04, 1.3 |
| By `MADV_POPULATE_WRITE`, as the warming did | 0.2, 5.8 | **7, 27** |
| By a write that the runtime takes for a system call (`huge.Touch`) | 0.2, 11 | 0.03, 0.5 |
| By touching and freeing a scratch page first (`huge.Promote`) | 0.1, 11 | 0.03, 4.5 |

The arena now touches each fresh page that it hands out. The heap has no such hook, so it has small pages except where the warming has put a huge one. The scratch page works because the kernel hands it out again:
of 400 pages, it took 9 ms at the median, and the real one 0.14, with a 99th percentile of 2.3. We also tried `MADV_COLLAPSE`, for pages that were already small. It took 15 ms at the median and up to 79, so we left those small.

Old and new ran side by side, as lone nodes on tmpfs under all-write pipelines. In four pairs they took 9.33 and 9.34 µs of processor time a write, and did 141,000 and 137,000 a second. The arena had 95% huge pages in both.
**Both lose most of the heap's huge pages in a quiet spell** of 8 s. The kernel used to mend that, at up to 16 MiB in 10 s and with the memory map held, and now does not. We did not time a long run.
A heap with no huge pages at all bounds the loss: in five pairs it cost 7.56 µs a write against 7.11.

The test of heavy commands is back on the default timeout, but it proves little. That day the old code passed it 21 times of 21. The new had no failover in 20 runs, but in one the first `SUNION` was refused.
A sleeping goroutine still woke over 50 ms late about twice a run, before, after, and with huge pages turned off altogether. So on so crowded a machine most of what is left is not theirs.

That refusal led us to an older bug, which the longer timeout had helped to hide. A long read asked for a lease when it ended, but dated the request from its start. A tick that came before the answer took the link for silent all that time,
and gave up the lease. After a read of over a second it also refused the read. A scripted test shows just that, though we have no trace of the run. Such a read now leaves the asking to its gate. The test then passed 14 runs of 14, on a machine that was less crowded.

## The disk

A bare loop of writes and syncs, beside one other thing. Each figure is the median over nine tries of the longest sync.

| Beside it | ms |
|---|--:|
| Nothing | 0.5 |
| Writing a segment of 48 MiB, 1 MiB at a time | 1.8 |
| The same, 256 KiB at a time, which takes 30% longer | 0.9 |
| Removing it, on ext4 mounted with `discard` | 7.3 |
| Truncating it 4 MiB at a time | 1.8 |

Writing is harmless, and stays at 1 MiB. Removal is not, and two in a row held a batch's write and then its sync. The keeper now rests between them. Truncating would be gentler,
but a reader that has the file open would take the short read for corruption.

The waits of 50 to 240 ms were in the journal's write or sync. Several came while the node was doing nothing else on the disk, which other programs were using. The quiet machine had one, of 52 ms.
So the benchmark now begins with the bare loop, as a control. Just before that run it took 75 ms with no node.

## The collector

It did little harm, but two things were wasteful. Each snapshot left about 1.5 MB of buffers behind, so a run of them caused 119 collections in 15 s; with the buffers reused it is 17.
And stalled consumers cost twice what they pinned, which grew a node by 86 to 128 MB against a limit of 128. A heap of over 96 MiB now grows by as little as half, and they cost 43 and 58 MB.

A `RENAME` of a million members, with four nodes on two cores, held a replica's heartbeats for 186 ms during a collection. The collection was a symptom. The record was being copied into
fresh pages under the partition's lock, in one step that the collector had to wait for too. Since such copies are made outside the lock and in steps (1a588fe), the longest stop in that run is 72 ms.

## The result

The longest write in ms, in three runs on the quiet machine's disk.

| | 23a4c08 | 0f124d6 |
|---|--:|--:|
| Snapshots all the time | 15.3, 13.3, 11.9 | 9.4, 10.2, 10.1 |
| Checkpoints and trims | 16.3, 18.3, 19.2 | 10.3, 11.9, 12.4 |
| A new node | 33, 40, 52 | 41, 57, 42 |

One run of 5cbc510 on the busy machine, with a trace being taken, had a write of 24 ms among the snapshots. We did not find out why. The [figures at 679f921](figures-at-679f921.md#long-lived-data) are all under 15 ms.

## A new node's stall was the load's

In five of the six runs in the last row, the write was among the node's very first. We blamed the load's own page faults, which were real (0.4 s, now taken before the clock starts), then its dialling,
and then fresh huge pages in the node. But with 2 GB of recently used memory held by another process, so that pages would be fresh, sixteen new nodes took 5 to 15 ms.

A load with fifteen threads passes 64 descriptors as it dials. Linux then doubles the process's table, and every thread that wants a descriptor waits: `perf trace` showed `socket` taking 55 ms. That happens once in a process, and the new node
was the benchmark's first case. It hid on the busy machine, where the load had fewer threads and inherited a larger table from its shell. Nodes already grew their table at boot, and now the load does too (67ef53c).

| Longest write of a new node's first second, in ms, run in turn | | | | | |
|---|--:|--:|--:|--:|--:|
| Before | 51 | 39 | 27 | 61 | 59 |
| After | 15 | 17 | 8 | 7 | 13 |

## The price in memory

With 250,000 keys a key takes 390 bytes, against a target of 350. The store itself uses 325, as with 4M. The other 16 MB do not grow with the keys: 7 MB are pages warmed ahead and the unused ends of huge pages and slabs,
and most of the rest is buffers and log tails that a node keeps once it has taken writes. The target leaves room for 6 MB, so both would have to shrink, and the warming is what keeps writes under 20 ms. We left it.
