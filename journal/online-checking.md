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

A version is forgotten only when its key is next written and its list is full. So memory climbs until
cold keys have been written a few times: with 1M keys it was 563 MB after 45 s at 2.8M operations a second,
and still rising. With 20,000 keys, 194M operations took 78 MB. A run of 30 minutes has not been made.
