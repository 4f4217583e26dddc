# Writes of 16 MiB outgrew a container of 512 MiB

**Found by** a reading of the journal (by a model), and then measured.

**How it showed.** Three nodes sized for 512 MiB held 128 MiB of keys, and took `SET`s of 16 MiB without a pause. They reached over 700 MiB. Through a gateway, 80 such writers took that to 1,885 MiB, and it closed all but 2 of 1,811 requests before their ends had come. No cgroup was used, so no kill was seen.

**Cause.** Each node held such a write five or six times: in input buffers that doubled up to 32 MiB and were kept for reuse, in the record, and in each link's output. Nothing held writers back while records waited for a checkpoint. A gateway read every upload at once.

**Fix.**
- A message of over 4 MiB gets one buffer of its declared size. A replica's log keeps that buffer, and links send a long record from the log.
- Once a node's logs hold half an allowance of large records, large writes wait, and each record is freed as soon as it can be. At twice that, its fills pause until its checkpoint has ended. Other clients' commands queue behind a gateway's write, so that waits at most 250 ms, unless both it and those records are over 4 MiB.
- A gateway's requests of over 4 MiB take turns. At first a slow uploader kept its turn, and an independent tester (a model) showed that six held another's write up for 46 s. So one that takes over half a second to arrive goes on without a turn. The same tester found that requests of many arguments showed their size too late, so those ask from 512 KiB on.

At first a gateway's writes waited as long as any, and a node at twice its budget stopped reading its replication links. An independent tester (a model) showed that 60 writers of 1 MB then got `UNKNOWN` on a healthy cluster, and so did their neighbours. The stopped links were the main cause, and that part was taken out. So only the journal's size bounds a replica whose checkpoints are slower than its journal.

Earlier tries failed: dropping only the spare buffers changed nothing, and holding back all writes cost most of the rate and still reached 569 MiB.

**Tests.** `TestManyWritersOfTheLargestValuesFitSmallContainers`, `TestLargeWritesWaitUntilTheLastOnesHaveLeftMemory`, `TestAHugeWriteNeedNotWaitForRecordsThatAreOnlyLarge`, `TestVeryLongRequestsTakeTurns`, `TestVeryLongRequestsOfManyArgumentsTakeTurns` and `TestASlowUploadHoldsNoOtherUp`.

**Cost.** The highest peak of the three nodes, in MiB, from single runs of 80 writers on a busy machine:

| | Before | After |
|---|--:|--:|
| Values of 16 MiB | 739, with 235 writes in 20 s | 427, with 203 |
| Values of 3 MB | 695, with 931 writes in 12 s | 298, with 1,090 |
| Values of 16 MiB, up to `memory-limit` | not run | 500 |
| The gateway itself, with values of 16 MiB | 1,885 | 390 |

**Fills.** Each end of a fill held a long record or snapshot block, for up to eight fills. With a restart under this load the peak was 512 to 587 MiB, and 619 to 650 before fills stopped copying them. Such steps now take turns (`replication/huge.go`, `TestHugeStepsTakeTurnsButOutwaitNoFrozenPeer`). The highest peak, in MiB, from one run each:

| Eight writers, and restarts | Before | After |
|---|--:|--:|
| Through a gateway | 524 | 494 |
| Direct | 643 | 509 |

That left next to no margin. We had blamed the fills' steps, but at the peaks only 100 to 210 MiB of the heap were live, beside 128 of keys. Four more things were mended:

- The thread that warms the heap touched the gaps that the runtime had just returned, and the runtime did not count them. It now leaves a heap alone that is near its target.
- A heap over its target got a quarter more for garbage. One of a few huge buffers is cheap to collect, and now gets 16 MiB.
- A fetch of older history gave up its turn before it had written its record, so four were held at once.
- A layered snapshot kept the layer's last block while it read the whole file.

| The highest peak in MiB, over four to six restarts, on a busy machine | Each run |
|---|--:|
| Before | 496, 501, 528 |
| The first change | 484 |
| That and the last | 447 |
| All four | 423, 459 |
| All four, with 11 values in place of 8, so that some writes get `OOM` | 501 |

Their tests are `TestAHeapNearItsTargetIsNotWarmed`, `TestAHeapOfHugeBuffersGetsLessRoomThanOneOfConnections` and `TestATurnThatIsKeptLastsThroughLaterSteps`.

**What remains.** At `memory-limit` there is still no margin. Links, requests, the journal, snapshots and fills each bound their own copies of such a value, and nothing bounds the sum, which reached 15. `e2e/known/fills_of_huge_values_outgrow_a_small_node.py` is that last row. Two more runs gave 495 and 517, so it goes on until a node is within one value of 512 MiB.

A later try had the arena return its free pages at once, in place of keeping 32 MiB. In one run the peak was 605 MiB, against 497 and 507 without it, so it was not kept. Samples just after two peaks showed a refilled node with 240 MiB of keys under its limit of 205, and up to 96 MiB of records in its logs.
