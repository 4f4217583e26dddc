# Counting instructions

## The problem

Two rounds of tuning gained nothing that could be shown. On a shared machine one build cost from 5.9 to 11.2 µs an operation, and two equal builds that ran at once differed by 4%.
Most changes to the command path gain or lose less than that, so losses crept in one feature at a time.

## What was built

`scripts/cost` runs three real nodes and a gateway on the simulator's clock, under callgrind. The load is a fixed on-sale with two consumers, and every read and stream is checked.
The simulator's threads take no time, so the load pauses each process until its batch has come. CI fails if a total is over 2% above `cmd/baton-cost/figures.json`.

## The base: e4f9a9eb

Instructions for each operation, over all three nodes. *Pipelines* is 256 × 16 through a gateway of one worker, in batches of 256 for each node. *Singles* is 1,000 × 1 through three workers, at 100,000 a second.

| Nodes' stage | Pipelines | Singles | Direct |
|---|--:|--:|--:|
| Parsing | 2,571 | 2,709 | 925 |
| Prefetching | 1,993 | 2,023 | 1,874 |
| Dispatch and checks | 4,155 | 4,750 | 3,480 |
| Commands and store | 1,816 | 1,835 | 1,844 |
| Scripts | 473 | 351 | 453 |
| Record, log and frame | 681 | 818 | 456 |
| Answers and gates | 1,621 | 2,270 | 599 |
| Sending to replicas | 189 | 635 | 121 |
| Replicas taking | 2,296 | 2,875 | 1,689 |
| Replicas applying | 1,678 | 1,608 | 1,409 |
| Journal | 550 | 684 | 497 |
| Streams | 955 | 1,445 | 941 |
| Event loop and the rest | 80 | 363 | 50 |
| **Total** | **19,058** | **22,366** | **14,338** |
| Ticks and control, not in the total | 44 | 1,045 | 37 |

| Gateway's stage | Pipelines | Singles |
|---|--:|--:|
| Reading clients | 100 | 971 |
| Parsing commands | 857 | 1,201 |
| Admission | 493 | 465 |
| Starting commands | 2,378 | 2,933 |
| Queues and sending | 1,305 | 1,408 |
| Prefetching | 695 | 955 |
| Taking answers | 1,372 | 1,512 |
| Writing to clients | 184 | 1,069 |
| Event loop and the rest | 146 | 954 |
| **Total** | **7,530** | **11,468** |

To count e4f9a9eb again, copy `cmd/baton-cost` and the hook `World.Switching` into it.

One case was repeated, and differed by 2 instructions in 11,467. Another seed for the simulator's timing moved three totals by 0.04, 0.09 and 0.4%.
A case took about 70 s of a core on a crowded machine, and the five run in parallel.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Whose instruction is it? | By the names on its stack, as the prototype did. That breaks when code moves, and callgrind loses the bottom of a stack at each of Go's switches. Or by the simulator, which knows whose thread runs. | The simulator turns collecting on and off. That takes one run for the nodes and one for the gateway. |
| What fails? | Each stage, or each total. A renamed function moves instructions between stages and costs nothing. | Totals. Stages are printed beside their figures, to explain a rise. |
| Who loads the nodes' links? | The prototype spoke the link's protocol itself, and gave 19,180 with ticks and checkpoints. That client would have to follow every change of the protocol. | A real gateway |
| How long? | The prototype counted 300,000 operations, in two to four minutes. Counting 49,000 gave 18,693 without ticks, after a pause in which the replicas applied everything. That hid 200 of their work. | 31,000, with no pause |

The prototype could also sort a `perf` profile into these stages, simulate a cache, and load real nodes. None of that was carried over.

## What went wrong

- **Work that goes by the clock comes in lumps.** Ticks and control counted 36, 200 or 415 in windows of 50 to 80 ms, and 927 or 3,071 with single commands. Any change to the time that setting up takes would have moved a total by 2% or more. So they are in no total, and a dearer tick fails nothing.
- The gateway's answers counted 1,700 in two windows that should have held its report, which comes each second, and 1,512 in the others. The window now has a fixed place between two reports.
- By the prototype's figures one checkpoint would be about 7% of a window. So there are only 40,000 keys, none comes, and the run fails if one does.
- `go run` leaves out the names of functions, and callgrind then saw no server at all.

## What it cannot see

The kernel, the collector, cache misses and waits. The prototypes of a short path took 0.43 of the instructions but 0.49 of the time, and one that halved the count gained only a tenth on real sockets.
So confirm each gain with `benchmarks onsale`, which also counts context switches and syncs.
