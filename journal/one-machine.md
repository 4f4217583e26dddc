# One node on many cores

## The problem

The target was twice e4f9a9eb's rate for one node on eight cores, with pipelines. The short way takes a third fewer instructions, yet it served only 1.14 times as many, and left three cores idle.

**It is now 1.6, and the target is missed.** The node is not short of processor time. In a closed loop the rate is the requests in flight over the time that each takes, and two waits made up 40% of that. The poll has since gone for most loads, and [the disk's wait remains](#what-stands-in-the-way).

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

On a lone node, a pipeline's first read waited until [every worker has acted on its input](bugs/read-passed-a-subscription-on-a-node.md). That is a barrier, and costs 0.6 ms. Clusters have none.

**Reads now poll only once something may publish** (`session/first_message.go`). A read that passes a subscription does no harm until a message passes it too. So the first such command polls for all the earlier reads, and waits for the subscriptions that it finds. A gateway's first link counts as such a command, and a read of a key that is named like a key event's channel always polls.

| Eight cores, in a later sitting | Three runs | Over e4f9a9eb | Median write, ms | µs for each |
|---|---|--:|--:|--:|
| e4f9a9eb | 903, 927, 822 | 1 | 3.2 | 5.5 |
| Reads always poll | 1,094, 1,105, 1,025 | 1.21 | 2.6 | 4.6 |
| **Only after the first message** (with a quicker parser) | 1,436, 1,417, 1,380 | **1.57** | 2.0 | 3.3 |
| That, and [smaller changes](stalls.md) | 1,477, 1,443, 1,357 | 1.60 | 2.0 | 3.3 |

The cost is that a process's first messages can wait up to 1.8 s for a slow subscription to any channel. A node that has once published, or has had a gateway, keeps the old rate until it restarts. So does one that has been sent a new script by `EVAL`, since any script may publish until it is compiled.

| Design | Verdict |
|---|---|
| Guess, as [a gateway does](early-reads.md) | Not built. A write must wait for its connection's guessed reads of that key. With this skew nearly every pipeline has such a pair, so the wait would only move. |
| Hold every message until a poll ends, and never reads | It is wrong. A subscription and its read can both come between the poll and a transaction that sets the key and publishes. Only a message's delivery could wait, and its count would then be too low. |
| Stop polling again after a quiet spell | Not built. A publisher could lose its core between its check and its message. |
| Start the poll at the end of a group, and not a round later | 973, 1,014 and 1,062 for 935, 1,006 and 1,035, in a later sitting at f67bd0f7. That is within the noise, so it was dropped. |
| One poll for all workers | Not built. A sleeping worker is already woken only once, and a read would wait for half a poll more. |

We expected locks on hot partitions to stop the scaling. Spinning is under 2% of the profile.

## What stands in the way

A write waits for two and a half syncs of about 0.5 ms, which is 1.3 of its 2.1 ms, and each pipeline has writes. The same build in one sitting, in thousands a second:

| Eight cores | Rate | Cores busy | µs for each |
|---|--:|--:|--:|
| As above | 1,369, 1,314 | 4.6 | 3.4 |
| With its folder in memory | 2,190, 2,142 | 6.4 | 3.0 |
| With 192 connections, where e4f9a9eb served 1,243 | 2,570 | 6.3 | 2.5 |
| With four workers | 1,355, 1,374 | 3.8 | 2.8 |
| With two workers | 1,099 | 2.2 | 2.0 |

So with four times the requests in flight, one run gave 2.07 times e4f9a9eb's rate. With 48 connections, four workers serve as much as eight: cores are not the limit.
An operation does cost 1.7 times as much on eight workers as on two, in wake-ups and in cache lines that other cores have written. Waiting for locks is 2.9% of the profile.

The rest of that profile is: running commands 32%, parsing and looking ahead 17%, writing to clients 12%, waiting for events 9%, the journal 8%, and reading and gates 2% each.
Only dropping the witness would reach 2 with this load, and damage to the last batch would then pass for a torn write. Counting a witness once it is written, before its sync, would do the same after a power cut.

## Searches of long lists

`LREM`, `LINSERT` and `LPOS` counted as long as their list, so each moved to a thread and back. Their size now comes from a trial of the nearest 500 elements. `LPUSH l y` with `LREM l 1 y` on 200,000 elements fell from 172 to 8 µs of processor time, and from the other end from 146 to 7. That is one run of both builds at once, on a crowded machine.
A search that goes further pays for the trial too. `LPOS` with options is as it was.

`BITOP` and `PSUBSCRIBE` are unchanged. By our reading the first mostly logs its whole result three times, and the second listens to each of 1,024 partitions. Neither was profiled.
