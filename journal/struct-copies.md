# Structs that are copied wait for memory

Direct commands had come to cost [6 to 11% more](link-path.md#where-it-stands) than at 1b2439f8, and no function showed why. **Pipelined ones are now level with that release. Single ones are not, and every target is missed.**

## The cause

The functions that only pass a command on had 9% of the profile to themselves. Go keeps a struct in registers only if it has at most four fields and four words, and a verdict had five.
A larger one is built on the stack field by field, and then copied 16 bytes at a time. The processor cannot forward several small stores to one wide load, so that load waits until they, and every store before them, have reached the cache.
Samples that follow such a load were 7% of a profile with 30% writes, 5% with all writes, and 3% through a gateway. So on the path of a command, such structs are now filled where they are to stay.

## What each change gained

Runs in turn varied by half on the busy machine. So two clusters ran at once on the same three cores, with 100,000 keys, for 3 s. Each figure is one such pair's processor time for a pipelined operation, new over old. Two equal builds differed by up to 4%.

| Change | 30% writes | All writes | The on-sale through a gateway |
|---|---|---|---|
| A verdict has four fields | 0.91, 0.94 | 0.99 | 0.98 |
| Gates, entries, changes, outcomes and headers are filled in place | 0.99 | 0.97 | 1.02 |
| A read joins its roll call with no lock, and a replica hashes a key once | 1.01 | 0.97 | |
| A release is built with a profile | 0.93, 0.95 | 0.92 | 0.97, 0.99 |
| All, over 1b2439f8 | 1.02, 1.01 | 1.06, 0.99 | 0.90, 0.91 |
| None, over 1b2439f8 | 1.17 | 1.05 | |

Only the first and the fourth stand clear of the noise. **The wrong guess** was that each such load's share could be won. Most were waiting for a cold line behind them, and we think that the next lock now waits instead.
Earlier rounds had found nothing in a profile-guided build, but could not see under 5%. The profile is not `default.pgo`, since each kind of test build would then compile everything once more.

## What did not help

9fb2b146 paces the work that is done for each batch, which is a third to a half of a node's time. These are µs for each operation of the on-sale, with the gateway's, in two runs in turn.

| Design | 1,000 connections | 128 pipelines of 16 |
|---|---|---|
| None | 15.5, 15.9 | 8.5, 7.6 |
| At most one sync in 1.5 ms | 19.6, 13.9 | 8.1, 7.8 |
| A worker wakes at most every 500 µs | 16.8, 16.0 | 8.2, 7.7 |
| Both | 15.3, 18.4 | 8.6, 8.5 |
| Both, a third slower, and the gateway's rounds and sends too | 15.2, 16.1 | 7.7, 8.0 |

The nodes' part fell by a tenth in the last row, but the gateway's rose, and throughput fell by 11 to 24%.
0cd773db lets new requests gather while replies are given, so that fewer packets leave. It gave 1.01 and 1.04 with single direct commands.

Not built: batches of commands under one gate, whose prototype gave a wrong answer that was never traced; writing a segment in one pass, which the profile bounds at 2.5% of a pipelined write; and journal writes through io_uring, which can outlive their process.
One worker on each node, in place of two, took 7% less in all through a gateway. That is about what sending each request to its partition's worker could gain there.

## On a quiet machine

[The page of figures](figures-before-fe426946.md#throughput) has the table. One build varied there by up to a fifth, so it confirms none of the single gains. These are from the same sitting, in µs and then thousands a second.

| Medians of three | 30% writes | All writes | 30%, pipelined | All, pipelined |
|---|--:|--:|--:|--:|
| bda695dc | 35.9; 135 | 39.4; 119 | 6.0; 776 | 8.7; 558 |
| Built without the profile | 36.7; 133 | 39.8; 118 | 6.4; 722 | 9.3; 520 |
| With `read-leases`, one run | 29.9; 161 | 33.5; 135 | 5.3; 846 | 7.8; 600 |
| With its folders in memory | | | 5.3; 965 | 7.9; 670 |
| 1b2439f8, with its folders in memory | | | 5.0; 1,012 | 7.9; 653 |

Leases cannot help writes, so a tenth of that row's gain is luck. What single writes have lost was not traced.
A lone node has lost 14 to 27% of its rate. It now follows each batch with a second sync, as a witness, which we take for the cause but did not isolate.

## The profile that remains

Shares of the nodes' time, before these changes. The gateway adds a quarter to that with pipelines. Without, it adds two thirds, of which the kernel is 69%.

| | The on-sale, 1,000 connections | Pipelined | Direct writes, pipelined |
|---|--:|--:|--:|
| Sessions: requests, answers, streams and their sockets | 40 | 48 | 39 |
| of which the commands and scripts themselves | 5 | 7 | 7 |
| Replicas taking records, and answering | 13 | 14 | 29 |
| Sending to replicas | 8 | 6 | 6 |
| The journal's thread | 16 | 13 | 9 |
| Polling, and Go's scheduler | 10 | 7 | 4 |
| Ticks | 3 | 3 | 1 |
| Checkpoints | 1 | 3 | 9 |
| The kernel in all | 34 | 25 | 16 |

## The roofline with roll calls

This is worked out, and not measured. A model with the same duties, but with leases, took 0.65 µs for a pipelined operation with 30% writes, and 7.0 for a single one. That was 3.1 and 1.4 times Valkey's rate.
A roll call rides on its round's writes, and so adds two answers, at [10.9 µs each](frames.md#the-roofline). A turn of 250 µs holds about 380 such operations, or 36.
The floors are then 0.71 and 7.6 µs, or 2.8 and 1.3 times Valkey. With no writes a roll call costs twice that, and with all writes nothing.
