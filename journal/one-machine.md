# One node on many cores

## The problem

The target was twice e4f9a9eb's rate for one node on eight cores, with pipelines. The short way takes a third fewer instructions, yet it served only 1.14 times as many, and left three cores idle.

**It is now 1.25, and the target is missed.** The node is not short of processor time. In a closed loop the rate is the requests in flight over the time that each takes, and two waits make up 40% of that.

## Measured

The load was `baton bench kv --pipeline 64 --connections 48 --keys 200000`, with 30% writes and a skew of 0.99, for 2.5 s. The node had cores of its own and a real disk, on a quiet EPYC. Builds ran in turn, and every answer was checked. Rates are in thousands a second.

| Eight cores | Three runs | Over e4f9a9eb | Median write, ms |
|---|---|--:|--:|
| e4f9a9eb | 858, 873, 918 | 1 | 3.3 |
| With the short way | 948, 992, 1,067 | 1.14 | 2.9 |
| **And the next batch as witness** | 1,041, 1,091, 1,133 | **1.25** | 2.6 |
| That, with no witness at all, which is unsafe | 1,241, 1,197, 1,255 | 1.42 | 2.3 |
| That, with no poll, which is unsafe | 1,368, 1,352, 1,404 | 1.57 | 2.0 |
| With neither | 1,647, 1,699, 1,748 | 1.95 | 1.6 |

| Cores | 2 | 4 | 8 | 16 | 8, with 192 connections |
|---|--:|--:|--:|--:|--:|
| Median rate | 584 | 799 | 1,091 | 1,018 | 1,704, where e4f9a9eb has 1,337 |
| Cores busy | 1.6 | 2.9 | 5.0 | 7.6 | 6.2 |

With no poll, 16 cores served 1,146 on 5.1 busy ones. So they are short of requests too, and the polls' wake-ups take 2.5 cores. Larger sets of keys were not measured.

## The witness

An only copy's batch counts as synced [once a later one follows it](bugs/damaged-last-batch.md). That was always an empty batch, so a write waited for half of the last pair of syncs and then for its own pair. Now the next real batch follows, if it has at most 512 KiB and is sure to fit. A write waits for two and a half syncs in place of three.

While a beat spaces the syncs, the witness is still empty, or it would have to wait for the gap.

## The poll

On a lone node, a pipeline's first read waits until [every worker has acted on its input](bugs/read-passed-a-subscription-on-a-node.md). That is a barrier, and costs 0.6 ms. Clusters have none.

| Design | Verdict |
|---|---|
| Guess, as [a gateway does](early-reads.md) | Not built. A write must wait for its connection's guessed reads of that key. With this skew nearly every pipeline has such a pair, so the wait would only move. |
| Hold messages until the poll ends, and not reads | Not built, and the most promising. On a lone node all publishers are in one process, and a pipeline of keys would never wait. But scripts, transactions, key events and links all publish, and each would need the rule. |
| Start the poll at the end of a group, and not a round later | 973, 1,014 and 1,062 for 935, 1,006 and 1,035, in a later sitting at f67bd0f7. That is within the noise, so it was dropped. |
| One poll for all workers | Not built. A sleeping worker is already woken only once, and a read would wait for half a poll more. |

We expected locks on hot partitions to stop the scaling. Spinning is under 2% of the profile.

## Searches of long lists

`LREM`, `LINSERT` and `LPOS` counted as long as their list, so each moved to a thread and back. Their size now comes from a trial of the nearest 500 elements. `LPUSH l y` with `LREM l 1 y` on 200,000 elements fell from 172 to 8 µs of processor time, and from the other end from 146 to 7. That is one run of both builds at once, on a crowded machine.
A search that goes further pays for the trial too. `LPOS` with options is as it was.

`BITOP` and `PSUBSCRIBE` are unchanged. By our reading the first mostly logs its whole result three times, and the second listens to each of 1,024 partitions. Neither was profiled.
