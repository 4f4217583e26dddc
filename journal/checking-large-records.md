# Checking a record that does not fit in memory

## The problem

On sixty machines, `baton-faults check` was killed at 32 GiB. It read every event, and kept every partition's history until the end.
Even with other people's changes left out of the record, it took 12 to 16 times the record's size.

## Options

1. **Retire groups as time passes.** That would bound memory whatever the length of the run. But the final read-back and every snapshot name all groups,
   and the records of several machines come in no order of time. Not built.
2. **Check each partition in a process of its own.** That loses the rules that span partitions: P10, a gateway's backlog, and sweeps. Not built.
3. **Sort the calls onto shelves, and judge one shelf at a time.** The rules that span partitions keep small summaries. We chose this.

The events are read once. A shelf is a slice for the simulator and for `baton-faults run`, and chunks of one temporary file for `baton-faults check`. No rule knows which.
A reply to `CHANGES.READ` is divided among its partitions. Evidence that has left memory is known by its place in the record, and is fetched at the end.

## Figures

The records are of five nodes and two gateways with 16 partitions and two further databases, under 32 clients and kills, for 30 and 120 s.
Each figure is one run on a busy machine, so times are processor seconds, and only rough.

| | 483,000 calls, 372 MB | 1.72M calls, 1.78 GB |
|---|--:|--:|
| Before | 4,194 MiB, 51 s | 27,732 MiB, 265 s |
| Shelves, and a graph for P10 without pointers | 644 MiB, 67 s | not run to its end |
| Also no guide for a group that no call names | 461 MiB, 72 s | 1,646 MiB, 324 s |

The reports are the same. The smaller record's temporary file took 540 MB.
We had not foreseen the last row. The receipts of messages are one set that only grows, and the guide kept a copy of it for each change.

## Evidence that no rule is weaker

The old checker and the new one judged 97 simulated records with random damage to replies, times, faults and timeouts. They counted the same violations of each rule in 95.
In the other two a diagnosis ran out of its 15 ms and named another rule, and with more time they agreed. No damage happened to break P9. Seven planted bugs of P8 and P10 were still caught.

## What still grows

Memory is **not bounded**: it is about 1 KiB for each call of these records. It holds

- the largest partition, so a run should spread its groups over many;
- all messages, while they are judged;
- each mark, each counter, and each key that a sweep found;
- a vertex of 40 bytes for each call, and its edges, if any transaction crosses slots.

In a record of 456,000 calls on 16 partitions, the live heap was 36 MiB after sorting, 92 to 180 while a partition was judged, and 68 at the end. Of that last figure the graph was 24 and the marks 3.
So moving those two to disk would gain under a sixth. Any bound needs a partition's streams, history and searches to be judged in windows of time.

The next step is a shelf for each group, with its calls and changes. Replay would keep only each group's present keys, and the order of a connection's calls would be
judged from the ranges of sequences that fit each read. Marks can be joined on shelves by their hash. The graph can be sorted by time on disk, and a vertex dropped once all before it are.
`baton-faults run` also keeps its events in memory until it ends, though `record` writes them as it goes.

On sixty machines, a record of 228,000 calls and 233 MB took 1 GiB and 51 s.
