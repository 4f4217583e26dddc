# Examples that keep their state in memory, with a standby for each partition

At 1.5M operations a second the fraud scorer ended 479 s behind, as all its processes wrote to one SQLite file. The indexer could not be split at all.
Both were to run as any number of processes with no shared file, and stay under 250 ms of lag through the death of one.

## Where the state lives

| Design | Result |
|---|---|
| A shared store | A takeover costs nothing, and it is what a real indexer would do. But the only store at hand is the cluster, which is at its peak, and each change would become several more writes. Not built. |
| In memory, rebuilt from a snapshot by whoever takes over | Built first. We took a snapshot for the present keys. It is the node's last snapshot *file* and every change since, up to a gigabyte on each node. |
| **In memory, on the owner and on a standby** | A takeover is one claim and one reopening. It costs twice the cores and memory. |

The second failed its first comparison with the cluster, because the snapshots were empty. After 16 s of load on 20,000 keys, `--from snapshot` gave no key and 131,607 changes.
A node also slows a whole connection while one of its streams is far behind, so the survivor's own partitions would have waited too. That is why standbys have connections of their own.
A snapshot sent straight from the node's memory would make joining much cheaper. It remains to be built.

The scorer now counts a shopper's seats within a section, which is one partition. A count over all sections needs a shared store.

## Noticing a death

A killed process stayed on the member list for 3 s, which alone would have put a third of the partitions past the target for a tenth of a 30 s run.
Its sockets close at once, so a member's life can now be tied to its connection, and a few processes ask for the list every 50 ms. A false alarm costs only a takeover.

## The index

The old indexer used Bleve on disk, and its positions were stored in the index. It took 43 µs of processor time a change to catch up on those 131,607, in batches of 5,000 that
often touched a key many times. Lag under 250 ms allows no such batches. The new one is a map from words to documents, and is mostly cache misses and collection.
A table for the letters, and slices in place of a set for each word, took a change of one among 300,000 carts from 13.8 to 10.3 µs (one run each, on a busy machine).

A process applies changes on one core. With three processes, the two that survive a death each follow everything, which is probably why the indexer fell behind.
Its p99 was 525 to 1,090 ms, before that saving. With six it met the target, but in one run, and at under a third of the changes; six have not been tried at saturation.
Two more runs were cut short by our own time limit. One of them had found a peak of only 110,000, so what twelve such processes cost the nodes deserves a look.

We then went after the garbage. A change made 20 allocations, and the collector had to follow every word of every document. Words are now kept as hashes, a word that is in one document
has no list, and a record is changed in place. Run side by side on a busy machine, a change of one among 500,000 carts went from 22.5 to 7.6 µs of processor time, the collector's included, and to 4 allocations.
What is left is mostly cache misses in the maps. A large batch is also shared among threads by partition. We did not measure that step by itself.
With three processes at saturation, its p99 was then 47 ms in one run, at 63,000 changes a second.

## Figures

The scorer applies changes on one core, and the indexer on several. Each change goes to an owner and a standby. So run enough processes that, with one dead, twice the changes still leave them some room.

The figures are from one run each of `go run ./benchmarks examples --processes 3 --phase 8s`, for the code of 43dc027, on a 32-core EPYC that ran nothing else, with four nodes on 6 cores. A node was killed, and then one process of each example.
Lag runs from a change to its being applied, and its target is 250 ms at p99. The cores include the standbys'. The scorer followed every key. After each run both examples equalled the cluster.

| On-sale | Example | Changes a second | Cores for 100,000 | Lag p99, ms | Takeover, ms |
|---|---|--:|--:|--:|--:|
| At the peak beside them, 198,000 operations a second | Scorer | 57,000 | 1.8 | 25 | 81 |
| | Indexer | 28,000 | 4.6 | 34 | 166 |
| Saturated: with `--rate 480000`, it served 403,000 | Scorer | 123,000 | 0.9 | 38 | 114 |
| | Indexer | 63,000 | 3.1 | 47 | 210 |

Size by the saturated rows. A process that has little to do costs far more for each change.
