# Timing the slowest request

## Problem

The failover benchmark reported how long a partition refused a probe ([timing-outages.md](timing-outages.md)). An application feels
something else. In a study of a faster failover, every partition served again 149 ms after a freeze, yet one request took 247 ms. And the benchmark
stopped its load before the node came back, so it never saw the healing, which on sixty machines held requests for 4 to 5 s.

## Choice

Time the load itself. Every request counts from when it was due until it has succeeded, and a write in doubt is followed by a new one, as an
application would do. Giving such writes up, as the load did, drops exactly the slowest requests from the figures. A stream's wait
counts from the same moment. It used to count from the last attempt, which left the outage out.

Requests are filed by when they were due, in steps of 10 ms. One run of the load then covers the time before a fault, the fault and the healing,
and each can be judged apart. Probes are not needed here, since a node holds hundreds of partitions and the load meets one of them within a millisecond.

## The client was part of the figure

The study found that a request which was sent again joined the back of its new node's queue, behind all that had piled up in the outage.
For a freeze at 300,000 operations a second, as median (range) of the slowest request in ms:

| Client | Probe | Slowest request |
|---|--:|--:|
| As it was | 107 (80–134) | 247 (139–519) |
| Oldest first | 100 (78–195) | 132 (92–382) |
| Also asking for the map sooner, and with a server that forgives a hiccup | 93 (71–139) | 108 (73–338) |

The prototype sorted a queue whenever an old request joined it. In an outage of seconds that is tens of thousands of requests, sorted
again for each retry, so we keep the late-comers in a heap beside the queue instead. The usual path is still a plain queue. We did not measure the sort.

The client now has the map pushed by three nodes, because a frozen one just stays silent. It gives up on a request once its slot has moved and its connection has been
silent for 10 ms. Giving up at once would put the writes of every planned handover in doubt, though their answers are on the way.

## What else can make a request slow

A miss is of no use unless it can be traced, and a shared machine makes misses of its own. So calm trials run in between, and each trial also records how late
the load's own threads ran, and how long a sync of an unrelated file took. In the first runs, on a busy machine, a calm trial's slowest write took 254 ms. Its timeline
showed the unrelated file's syncs taking 90 and 100 ms at that moment.

## Wrong guesses

- **A closed loop gives the peak.** It drops what it draws for a node that is behind, so with a hot partition it measures an easier mix. Valkey
  served 663,000 operations a second of the hot mix in a closed loop, and kept up with 392,000 in an open one (one run, on a busy machine). The search now only starts there.
- **The peak is the most that the cluster keeps up with.** The project defines it as the most at a write p99 of 10 ms, and the first search left that out. At 70% of the higher figure (350,000 to 440,000 a second, at 60b023a)
  a calm trial's p99 was 13 to 25 ms and its slowest request 24 to 39. Six trials each then gave 30 to 45 ms for a handover, 46 to 70 for a kill, and 110 to 134 for a freeze; healing gave up to 260.
- **Status says when the third copy is back.** A cluster is also not healthy while any partition is being handed over. In one trial the copies were back after 2.3 s and status
  said healthy after 4.0. The benchmark counts copies.
- **Print every log line.** One planned stop logged hundreds. A timeline now has only what happened while the slowest request or stream waited.

## Still open

Cuts need proxies in every link, which share the load's cores and add their own delays. Network namespaces would not, but need root.
False failovers are read from the controller's log, so a trial that kills a node and finds no failover there is an error, not a zero.
