# Rival transactions and hidden faults

## The problem

A simulated run ends with single faults that no client of a gateway may notice. Once its clients [rushed the same keys](bugs/rushes-failed-simulated-runs.md), about 1% of the seeds of `transactions`, `sweeps` and `queues` failed `P8 answered`.

To find more, a scratch build left out the storm, gave two nodes syncs of 8 ms, and struck six times. It printed each step of each transaction, and each seed's slowest call, which shows a change long before failures do.
On such disks a save takes 25 to 40 ms, and a dozen clients wait 0.3 to 0.9 s for their turns with no fault at all. So turns of 200 to 300 ms were no bug, but a line.

## Three causes

1. **[A transaction that was sent again lost its turn.](bugs/resent-transaction-lost-its-turn.md)** From format level 5 on it keeps its age. Level 4 has no field for that.
2. **Turns were spoiled.** After one failed turn a transaction went on with no stakes, so younger ones took its keys. And it kept its loans for only 50 ms while it awaited another lender, which is less than a younger one's loan lasts on such disks. One took five attempts and 0.7 s so.
   It now takes three turns in a row, and waits for four times as long as its quickest grant took, up to 200 ms. An outage of one lender can so hold a transaction's other keys for longer, once.
3. **The rule could not hold.** Six calls were sent 0.1 to 0.3 s before a cut of 1.3 s, and waited for their turns. The first partition served again 1.7 s after the first began, and each had to be answered by 1.8 s.

| 150 seeds of that build | Failed | Seeds with a call over 1.3 s | Calls over 0.9 s |
|---|--:|--:|--:|
| Before | 2 | 16 | 323 |
| With ages kept | 1 | 18 | 351 |
| And with fewer spoiled turns | 0 | 9 | 258 |

Ages only change who waits. The second cure, in a scripted load at level 4 with syncs of 30 ms, shortened the longest wait as follows. Throughput rose by 2 to 6%.

| Clients, keys | Before | With more patience | And three turns |
|---|--:|--:|--:|
| 5, 4 | 1,080 ms | 730 | 718 |
| 8, 4 | 1,494 | 1,199 | 1,105 |
| 5, 6 | 940 | 820 | 684 |
| 8, 6 | 1,349 | 1,073 | 1,035 |

`TestRivalsOnSlowDisksDoNotSpoilEachOthersTurns` is the first row, so it guards only the patience.

## The options for the third

| Option | Verdict |
|---|---|
| Stop the timeout while a transaction waits for its turn | Its client would give up first, and send it again. |
| Take it back later | It gains a tenth of a second, and leaves writes in doubt. |
| Shorter faults, or fewer rivals | That eases the test for every call. |
| Excuse any refusal that had rivals | It would have hidden the first two causes. |
| **Excuse it only if a fault and rivals account for all of its wait** | Chosen (`check/turns.go`), and the manual states the limit. |

It must be `UNAVAILABLE`, come at the timeout, and have met both a fault and a served rival that writes one of its keys, or reads one that it writes. No half second of its wait may lack both. At level 5 only rivals count that are no younger.
At level 4 any do, so starvation there can pass if a fault overlaps it. A second reader found that the first draft excused starvation at both levels, took two readers for rivals, and excused a busy connection for ever.

The simulator's summary counts the uses. At 60a3f141 there was none in 630 fresh seeds, with 822 faults and 370,000 calls in their calms. One of those seeds showed a fourth cause: [clocks that are seconds apart](bugs/clock-ahead-cost-transactions-their-turn.md).
In the scratch build, before the second cure, it excused 3 seeds of the 4 that had failed at level 4, and the fourth had been reshuffled.
After that fix, 615 more seeds had 867 faults and 380,000 calls in their calms, and 11 transactions were excused. Four of those were in the seed below.

## A world that was overloaded

**One seed in those 615 still failed:** `transactions` 40075, on d1668f9f with a lead of a minute. It is at level 4, and has large values. Its saves take 0.1 to 0.4 s, so the line for the rushed keys is about a second long with no fault.
Two short splits then cost more than the rest of the timeout. Two of its refused transactions fall outside the excuse, and a `DEL` that ran in parts, late behind a refused `MGET`, got `UNKNOWN`. No answer was wrong, and no stuck loan was seen.

That seed had drawn sockets of 2 KiB, and threads that lose their core for up to 8 ms at a fifth of their locks and calls. A large value needs dozens of rounds at both ends of each link. A scratch build gave every seed those two and large values, and a calm of six faults, at both levels:

| World | Seeds that failed |
|---|--:|
| All three | 32 of 80 |
| **All three, and no fault in the calm** | 9 of 32 |
| Preemptions a quarter as often | 1 of 32 |
| Preemptions of up to 1 ms | 0 of 32 |
| Sockets of 256 KiB | 0 of 32 |
| No large values (`sweeps`) | 0 of 80 |

So the level was not the cause. The test was wrong: a calm is of a healthy cluster, and this one was overloaded with no fault, where the manual allows refusals. Such a seed keeps its storm, and gets the calm's three faults under every other rule. Its preemptions then shorten to 1 ms, only for the calm. No rule has changed. Of 64 seeds that were forced into that world, 63 then passed, and the other showed [a bug of the checker](bugs/checker-misdated-a-part-in-a-gap.md#a-bundles-writes-are-parts-too).
One of the 80 also broke `P5 progress`, as its consumers did not drain in time.

## Two things that the excuse left out

`sweeps` 3001054 at c7126c81 had a power cut of all nodes, and six transactions ran out of time. One was not excused, for a lull of 0.55 s.

- The lull was counted from when the processes started. But the manual says that such an outage also costs an election and a recovery, which took 0.13 s of it. The recovery now ends a lull, and must itself come within one.
- Its rivals were sought only on the keys that it named, and not on those that it watched, which it borrows too. To mend that alone left a lull of 0.52 s.

Each has a case that passes and one that must fail in `TestOnlyAFaultAndRivalsTogetherExcuseARefusalInACalm`.
