# Letting a large script finish

A Bull queue with a million finished jobs is told to keep 1,000. The script that finishes the next job deletes the rest, which takes Valkey 3 to 4 s. We stopped it at 60 million steps and undid it, at every job.
Its gateway had answered `UNKNOWN` by then, to the worker and to every other writer of that partition. These are two problems.

## The budget

| Option | Why not |
|---|---|
| A larger budget, or a setting | Every endless loop would stop its partition for that long. A setting is found only after the outage. |
| No budget, and `SCRIPT KILL` | The partition is out until an operator comes. |
| A budget that grows with the partition's keys | A loop on a large partition would get minutes. |
| Steps for each byte of changes | Chosen. |

Bull's loop takes about 80 steps for a job, judging by the largest trim that fitted (750,000), and logs about 20 bytes. So a byte earns 4. A loop that changes nothing stops where it did, and a record's 32 MiB
bound any script to 194 million steps. A role change cancels it as before. A script that only reads gains nothing, and one whose changes pass 32 MiB is still undone.

## The timeout

With the budget alone, the trim would be saved after its worker had been told `UNKNOWN`, and the reply has the next job in it.

| Option | Why not |
|---|---|
| Let all of the partition's requests wait, as a node's forwarder does | A bystander's client would time out first and send its write again, which the gateway's timeout exists to prevent. |
| Guess at the gateway, from a link that answers pings | It cannot tell a script from a partition that cannot save. |
| The node says that the script is running, and hands back what is behind it | Chosen. |

Only the script's own connection waits longer. Its client's timeout has to cover its work, as with any server. The writes behind it on the same link are promised never to run, so they give their numbers up,
and can be refused as `UNAVAILABLE`. Those on other links wait for the keys, and are handed back by the existing means, but only once the command that has the keys has run for 400 ms. Without that condition, a crowd
of short scripts on a hot partition would have been handed back too.

In one run on a busy machine, the three jobs took 3.1 s, and a bystander got one `UNAVAILABLE`. Before, all three failed in 6.8 s, and it got three `UNKNOWN`.

## What we got wrong

When the link broke, the script went on running for the old one, and its second sending waited for the keys with no news. So it ended as `UNKNOWN`. A sending now knows its earlier self by its number.
The count of requests to hand back was lowered at each attempt of a request, which was right only while none could be waiting. It is now lowered as each leaves the queue.

Writes that were sent both before and after such a break kept their numbers, and ended as `UNKNOWN`. The node cannot promise that the first sending will never run.

## Writes that were sent twice

All but the last of these were only reasoned through.

| Option | Why not |
|---|---|
| The node remembers to refuse older links | After a failover, the first sending is at another node. |
| Send each as an empty write | Numbers are used in order, and the script's comes first. |
| Log that the numbers after the script's are void | It adds a state to every id, its cuts and its snapshots. |
| Close the id | If that answer is lost, the next says only that the id is gone. |
| `ONCE.SKIP`: use up all the unanswered numbers under one lock, without the keys | Chosen. It logs the records that empty writes do, and gives the same answer twice. The script loses its work so far, as at a role change. |

A write that had run before the script began also waited for the keys, just to get its stored reply. It no longer does.

## Transactions across partitions

| Where one meets a long script | What happens now |
|---|---|
| At its home or a lender, before it commits | It gives its loans back, and is handed back as any request. So it is if it meets a loan that is 400 ms old. |
| It is the script | Its gateway is told that it is running. |
| At a lender, between the loan and the return | It cannot be refused, and an answer before the return would break P1. So the script first lets the loans end that are under 0.5 s old. |

A plain write that waited for a loan was sent every 40 ms until its timeout, so it was nearly always on its way then. It is now refused when there is no time for another round.

On real processes, 10 transactions still got `UNKNOWN` in 20 s. One that waits for its pipeline starts with 180 ms left, and the hand-back came after 200. It now comes after 100.

Withdrawing every transaction 150 ms before its timeout would have needed no word from the nodes, but would shorten the outages that a gateway hides.
An older loan is not waited for, since its home may be out, or be waiting in turn. If it commits during the script, its transaction is still in doubt.
