# Scouts: finding a valid order before searching for one

## The problem

Once the loads had rushers and long pipelines, one or two simulated runs in a hundred got no verdict within 30 s ([the seeds](bugs/rushes-failed-simulated-runs.md)). Every change reshuffles the seeds, so CI could not pass.

Each hard group that we read had a gap, where no stream gives the order. We had blamed the writes in doubt, but one group of `sweeps` 5 had only one among its first 150 calls. It had twenty calls in flight on ten keys.
A wrong choice between two blind writes shows fifty calls later, in the length that an `APPEND` returns. Porcupine goes depth first, so it tries every order of those fifty before it comes back.
The [stricter first searches](stream-guided-checking.md) went the same way, and could spend 30 s each.

## Options

| Option | Verdict |
|---|---|
| More rules that take orders away from Porcupine | That had been done five times, each for one record. None changes the way in which it backs up. |
| Let the simulator tell the true order | Not built then. It needs a hook in the product's log, and does nothing for runs on real processes. [It came later](hints.md), when scouts fell short. |
| **A search of our own, whose result is replayed** | Chosen. It may use any guess, since `search.accepts` checks the order against the unchanged model and the calls' times. |

Only Porcupine's full search refuses a history, and no verdict still fails. Scouts get a tenth of the time first, and all of it again if Porcupine runs out. The rationed searches are gone.

A scout keeps the untried choices of every depth, each with a cost for straying from the likeliest order. A sweep takes the cheapest of each depth in turn, so one early mistake costs a few sweeps.

## What each step gained

The table counts the partial orders made for the group, which does not depend on the machine's load. A quiet core makes about 50,000 a second. Each row adds to those above. "Over" means that it was stopped there.

| | `refills` 154 | `transactions` 45 | `sweeps` 388 | `sweeps` 168 |
|---|--:|--:|--:|--:|
| Sweeps; only calls that bear on the one that is due; no mark removed before its readers | over 35,599 | | | |
| A debt for each key that differs from the gap's snapshot | 31,837 | | | |
| No blame on a call that is after the gap; a string must be able to grow into what was seen | 244 | 63,095 | over 56,438 | over 53,791 |
| No counting past a value that an answered call has yet to get | 244 | 7,380 | 11,971 | over 66,896 |
| Put off a call that keeps others from fitting | 243 | 7,380 | 2,328 | over 27,622 |
| Writes in doubt cost 4 and 12, not 1 and 5 | 215 | 1,353 | 2,343 | over 41,883 |
| They cost 60 | | | | 16,113 |

The first row alone gave verdicts on all the seeds that had been known. The columns are the hardest groups that it then met in 1,300 runs.
No price suits all: a cheap write in doubt lets a wrong order limp on, and a dear one hides the one that is needed. So three scouts take turns.

One more run, `transactions` 243, then took over 200,000: four of five `INCR`s in doubt had to come before a `DEL`, and every order that put them off looked cheaper. The third scout now takes such writes free, if the call that is due cannot fit without one. That alone changed nothing, since a script that had released no lock still counted as a writer of the key. With both it takes 1,697.

## Result

Scouts alone find an order for every group of 1,326 saved runs of `sweeps`, `transactions`, `queues` and `refills`. The hardest takes 47,401 partial orders, or 1.6 s on shared cores.
A whole check takes 0.3 s at the median, and 8.5 s at most. The two slow ones that we profiled were just large, and spent most of that outside the search.
The scouts were tuned on those runs, so 160 new seeds were run too, before the last change, and passed. Each few hundred new runs did bring a harder group, so expect more in a search of many thousands.

## What failed

- **Placing a write at once if it changes nothing.** A `SETBIT` of 0 or an `XCLAIM` gives the same reply whether it writes or not. Scouts then found no order in 4 of 474 runs. Only reads are placed so.
- **A mark that has left a list is gone.** A script pushes a string's old value, so it can come back. That lost 19 of 324 runs.
- **[Following the longest order so far](patches/scouts-follow-the-longest-order.patch),** as SAT solvers do (against f6a61ba1). It made some groups easier and more of them harder.

## What is left

The search is still exponential at worst. The test's made-up rush has 16 connections on four strings, with marks of one length. Its calls are open for up to 50 ms, at one a millisecond, and Porcupine's searches got no verdict on its first seed.
Scouts needed under a second on 11 of 12 seeds, and the test runs four. With calls of up to 90 ms, which we tried first, the first scout solved 1 of 12 in 1.5 s. A load that dense would need each key's order to be searched by itself first.
