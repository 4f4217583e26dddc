# Memory that is counted before it is taken

`memory-limit` bounded one number, the live blocks of keys and values. Three other things could take a node down while that number looked fine.
Figures are peaks of resident memory from the tests in `e2e/memory_test.go`, run with 300 clients and a limit of 512 MiB on a shared 32-core virtual machine.

| Input | 679f921 | Now |
|---|---|---|
| Fill, delete 95% at random and refill, with six sizes of value | 2,064 MiB | 801 MiB |
| Read one 16 MiB value | 4,920, and 34 clients failed | 403 |
| Write 16 MiB | 1,190, and 280 clients failed | 908, and all served |
| Run a script that holds 50 MB, on 64 partitions | 1,759 | 254 |
| Follow one 16 MiB write: live, from disk, from a snapshot | 5,415; 5,537; 7,995 | 307; 420; 366 |

## Placement

With four nodes at 77%, one failure's rebuild took the other three to 103%, and every write was refused. A copy too many was worse than a copy too few.

The obvious cure is to refuse a fill when its target is nearly full. But the plan would then name copies that never come, so a small node would
sit at its limit with moves pending for ever. The plan itself has to fit. Making the planner weigh bytes would have meant bin packing inside a flow
search that already juggles zones and peers, so there are two stages. The planner counts copies, now in proportion to the limits. A second pass takes back
what does not fit, and seeks another place for it.

That pass gives no credit for a copy that is to leave. Moves end in any order, so a node that gains and loses the same amount can overflow in between.
Without the credit, no fill needs a check of its own. The price is that a tight cluster may need a second `rebalance`.

It runs again every second, so a rebuild goes on when room appears, and stops if the data outgrows it. Giving up to 90% and taking back only past 95% keeps it from flapping.
Nodes report every copy's size and not only their actives': a handover then leaves no gap, and the controller can tell that a restarted node already has a copy.

## Compaction

A block has no pointer back to its owner, and adding one would cost 8 of 325 bytes a key. So owners walk their keys and ask about each block, as in Redis's active defragmentation.
The difference is that a slab is condemned outright, and only if others of its size have room for all its blocks, so one pass frees it.
Choosing the slabs up front would walk lists of 40,000 under a lock that writes need. Instead the first question about a slab decides it.

Moving an entry is a write of an equal one, so undo and snapshots needed no change. A step takes 0.19 ms at the median and 0.42 at the longest,
and a million keys with half deleted take 645 steps. Resident bytes a key went from 325.0 to 325.4, for a larger slab header.

Working out the bound turned up a second waste, which no count showed: the end of a slab that is too short for a block was up to 14% of it. Slabs are now sized to keep that under a sixteenth.

## The allowance

Buffers were counted once built, so the only remedy was to close the connection. Reserving the worst case first, 64 MiB for any long script, would allow three
at a time. So a job reserves as it grows, and one that is refused is undone, waits for what it lacked and runs again. Undo was there already, for jobs that turn out long.

One shared pool can deadlock: requests fill it, and each needs reply memory to finish. Fixed pools in a fixed order cannot. Small and large claims have their own,
or a 100 KB `GET` would queue behind 300 of 16 MiB. The price is that no single use gets the whole allowance.

What went wrong:

- Consumers that were granted memory gave it back before they used it, since the connection's accounts ran in between. None ever got its batch.
- Counting a batch was not enough for a backfill: 60 of them had each read 16 MiB from disk before they asked, and took 1,163 MiB. They now ask first.
- A client that stalls while others wait is closed after 5 s. That closed 138 of 300 writers, which had been silent only because the node was not reading them.

## A small container

Go's limit was nine tenths of the container, as if the keys were not beside it. It is now what is left for work, and gives way when more than that is live.
That alone left a refill at 483 MiB of 512. We blamed buffers, but the logs' tails were larger: up to 100 MiB, since a checkpoint is paced. Lowering the default limit
from 256 to 205 MiB gave 457, and checkpoints at a quarter of the allowance 390.

One case stays tight. A 16 MiB write is copied several times on its way to the disk, and a stream of them into a nearly full container of 512 MiB peaked at 467 and 504 MiB.
