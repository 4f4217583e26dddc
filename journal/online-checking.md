# Checking every answer at millions of operations a second

## Problem

The benchmark must catch a stale read on a key that hundreds of callers write at once, never blame a
correct cluster, and run for 30 minutes. At 1M operations a second that is 1.8 billion operations, so
no history can be kept for a search afterwards. Giving each key one writer would make checking easy,
and would remove the contention that the on-sale is about.

## Options

Every write has a unique version, the time at which it was sent. To compare rules, a test generates
5,000 short histories of one key, with 2 to 8 callers and a store that sometimes answers with a value one
or two writes old. Porcupine's full search finds 2,555 of them not linearizable.

| Rule | Wrong histories caught | False alarms |
|---|---|---|
| A read is stale if an operation on another version began after its version was confirmed, and ended before the read began | 2,300 (90%) | 0 |
| The same, and two overlapping operations may not each begin after the other's version was confirmed | 2,455 (96%) | 0 |

The second was kept: it costs a look-up only when operations overlap. It compares with the one
operation that began last, where a complete check would compare with all. A cluster that serves stale
reads serves many, so a miss of one in 25 is tolerable. Streams narrow it further, because they reveal
the order of overlapping writes.

## Cost

Against nine Valkey shards without durability, on 14 cores of a shared 32-core machine, the on-sale
ran at 4.39M checked operations a second in batches of 64, and 711,000 unpipelined. Checking one streamed change took
0.83 µs while the machine was busy, so one consumer can check about 1.2M changes a second, less decoding.

## Memory

A key's old versions are forgotten when it is next written and its list is full. At first one pass marked
them as gone and only the next dropped them. So a list that had grown during a stall always kept about
half its room, and never shrank: with 20,000 keys the lists took 13 MB after 20 s and 21 MB after 120 s. The first
guess, that the threshold for shrinking was too lax, was wrong: changing it changed nothing.

Now a pass also drops whatever was replaced by a write that was confirmed before the oldest request in flight
began. The same lists take 5.3 MB after 10 s, and 5.9 MB after 40 s and 50 s. With 1M keys the process peaked at 315 MB
in 20 s at 4.0M operations a second. A run of 30 minutes has not been made.
