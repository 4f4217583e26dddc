# On separate machines: 60 nodes, then 1,000

The figures are in [performance](../docs/performance.md#a-fleet-of-60). This is what the runs taught us. The protocol held from the first: power cuts of
a node, a zone and everything lost no write. What broke was everything that one machine had made free: agreeing clocks, spare cores, and asking all nodes at once.

## Know the network first

At 1,000 operations a second on five idle nodes, write p99 was already 15 ms. The machines' packets pass through two relays in user space, which cost about 80 µs
each between them, on the node's own cores and at a higher priority. A machine sends about 6,400 packets a second at most. We suspected our own loops until we put a ten-line echo server beside a loaded node:
its p99 was 18.9 ms, and that of the node's `PING` 18.7. A write crosses that network four times, so no load could meet 10 ms here. We still do not know what 60 nodes do on a plain network.

A consumer of everything takes in about 150 MB a second, which such a machine only just can. From one that was also sending load, an echo took 54 ms at the median, against 2 from its neighbours.
With two consumers on load machines, the fleet served 1.47M of 1.5M and stream lag p99 was 1.2 and 5.7 s. With machines of their own it served all, and the lag was 55 ms.
It also spoiled our first timing of a fault. The timing run's consumer fell 131 s behind, and the recorder beside it, which keeps all that it reads, was killed for memory. Hence `--own-keys`.

## Eight nodes to a machine

Flat-out load had live nodes failed over every few seconds. We took it for a queue in the relays, since a queue outside a node makes no batch larger, and tried two remedies (3c98696).
Heartbeats measured the standing delay to each peer. A link then left that long between its frames, and a silent peer was given up to twice the time.

| 112 nodes, one run each | Write p50 at 100,000 a second | Closed loop | Partitions failed over |
|---|--:|--:|--:|
| As it was | 101 ms | 323,000 | 81 |
| Spaced frames | 93 ms | 324,000 | 30 |
| And more patience | 101 ms | 339,000 | 44 |

On 12 nodes with a machine each, spacing raised write p99 from 47 to 60 ms and cut the closed loop from 746,000 to 661,000. We removed both.
The echo server then showed that the network never stalled for 50 ms, and a trace found heartbeats waiting for a partition's lock ([failure-detection.md](failure-detection.md)).
That fix helped at 24 nodes, and did not end the trouble: the table in the manual is from after it. [overload.md](overload.md) has the other causes.

Throughput for each node falls by more than half from 24 nodes to 1,000, and we have not separated two causes. The needless failovers are one. The other is the load: at both 256 and 1,000 nodes
each load machine reached about 280,000 a second, so they may have been the limit. A node's own connections, memory and idle traffic do not grow ([node-costs.md](node-costs.md)).

## Two holds that ended early

In half an hour and about two billion operations, the on-sale's checks failed once: two seats of one hold expired more than 50 ms before their 2 s were up.
Their partition had been handed over 0.9 s earlier, to a node that had just restarted. The history had been trimmed by the time we looked, so we could not read the two records' times.
But `TIME` showed the nodes' clocks spread over 64 ms. Each slews towards the median of its own few peers, and these machines' wall clocks differ by tens of milliseconds.
The clock could not jump on any one node, yet a partition's time jumped whenever its active changed. On one machine all clocks agree, and the independent checker allows 250 ms.

- Having the clocks agree better would shrink the jump and not end it.
- Holding a successor back by a fixed margin fails for the second of two handovers in a row, and makes every expiry late.
- A record cannot arrive before it was stamped, so a replica already knows a time that its active has passed. A successor now counts on from that, and makes up the difference at 0.5%.

We built the third. A hold can still be short by 0.5% while a successor catches up, which is 10 ms of 2 s. It costs two stores for each batch of records, and normally leaves a successor behind by one network delay. A partition that is recovered after all its members restarted has no such record, and uses its node's clock.

## Whatever is asked of every node

- **A consumer read 4 MiB ahead on each node,** and the indexer made one batch of all that: 6.8 GB on 60 nodes. The nodes now share one budget, and it takes 450 to 750 MB.
- **A status dialled every node at once.** After a quiet spell, 171 of 1,000 answered within its half second, and the rest were shown as down. Asked 64 at a time, all answer in 1.6 s.

## Still wrong at 1,000 nodes

We cut off 13 machines twice. The second time we kept the logs, and they show two separate faults.

- **A consumer is slow to follow.** Every partition was failed over within about 3 s of the cut, and the one whose stream waited 21 s was served again after 2. So the wait is in package `changes`. We have not found it. It asks the nodes for the map in a fixed order,
  in which those of one zone may be neighbours, and it believes an older map over a newer one.
- **The controller does not survive their return.** There were twelve controllers in 12 s, and writes waited for that. Each new one is dialled by a thousand nodes at once, and we suspect that it then misses its own heartbeats. The loss of the controller's machine took four elections too.

At 184 nodes the same faults took 1.9 and 2.0 s. The simulator, which charges nothing for computing or for packets, shows neither.
