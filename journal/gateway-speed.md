# The gateway's speed

[The page for v0.3.0](figures-up-to-1b2439f8.md#the-gateway) has the figures. This is how we came to them.

## Event loops, and tagged links

A prototype was built both ways. Thousands of operations a second for each core of the proxy, before Valkey:

| | 1,000 clients | Pipelines of 16 |
|---|--:|--:|
| nutcracker | 51 | 191 |
| HAProxy, copying bytes | 31 | 779 |
| A goroutine for each connection | 52 | 843 |
| **Event loops** | 76 | 954 |

The prototype also showed that ordinary connections cannot be shared. A node answers them in order, so at 20,000 operations a second the median read rose from 0.10 ms to 0.89, behind other
clients' writes. That is why links have tags. And it showed that a gateway beside one application batches nothing: over 60 servers, a send held 1.02 requests.

Resent requests used to join the back of the queue. In one freeze every partition served by 149 ms, and the slowest request took 247. So after a move the gateway merges its queues by age.

## The roofline

A client's batch costs one read and one write, whatever it holds. Unpipelined, the gateway takes 19 µs for each request on the quiet machine. Sixteen requests
share that, so the limit for pipelines is about 850,000 a second. The target of four times nutcracker, about 900,000, came from the prototype's sitting, where those calls took 11 µs. Here it would leave no time at all for the requests.

We reach half of the limit. In a profile on a busy machine, socket calls took 47%. The rest is spread thinly: the largest items are copying, at 5%, and the first touches of a request and of its queue, which
we take for cache misses. The prototype kept no request and had no queues. Prefetching them in groups, as a node does, is the next thing to try.

## What was changed

| Change | Gain |
|---|---|
| Copy a command in one piece, write numbers in place, parse the usual answer directly, and count latencies once a round | These took a fifth of a profile. Their gain was not measured by itself. |
| Keep a batch's replies together while they keep coming, rather than for 10 ms in all | 398,000 (357–409) to 425,000 (379–439) for each core, in three alternating runs. That is near the noise. |
| [Number the reads on a hot key](gateway.md#a-write-waits-for-its-clients-reads) | 528 round trips to 18, for 500 pairs in the simulator. Its first form numbered a read behind an unnumbered one, and the simulator then saw reads go backwards after a failover. |

## Waits for memory and for code

By v0.4.0 the gateway's own time had grown by a fifth to a third. No one function was to blame. A client is 1,184 bytes, a request 368 and a queue 488, and the kernel pushes them out of the core's cache between two visits. With single commands, every client also went through the worker's line, and so was parsed twice.

On a busy machine, runs in turn varied by half. So four builds ran at once on one core, each with its own on-sale. These are µs for each operation, as the gateway's own and the kernel's, in three runs of 1,000 single connections and two of 128 pipelines of 16. Sharing a core makes all of them dearer.

| Build | Single commands | In all | Pipelines, in all |
|---|---|---|---|
| v0.3.0 | 3.9–4.9 and 8.5–9.7 | 13.9, 13.8, 12.4 | 3.25, 2.96 |
| Before | 5.8–6.6 and 7.8–8.7 | 14.6, 14.3, 14.5 | 3.43, 3.09 |
| Memory is asked for ahead; a lone command passes the line; a client with nothing to write is finished at once | 3.7–3.9 and 7.9–8.8 | 12.7, 11.6, 12.0 | 3.25, 3.04 |
| And system calls are made for 32 clients in a row | 3.0–3.9 and 8.3–8.8 | 12.6, 11.5, 11.6 | 3.30, 2.95 |

The third row's changes were measured apart only roughly, by the gateway's own time over the kernel's. For single commands, the first two took that from 0.59 to between 0.41 and 0.49, and the last from 0.49 to 0.44. Fetching for 16 answers at once did not show by itself.

**A quiet machine did not confirm the gain.** With a gateway on a core of its own, v0.3.0 and 24f3bbe8 took turns three times (`benchmarks versus --gateway 1 --cases onsale-followed`, AMD EPYC, under 0.5 s of waiting for the host):

| The gateway's µs for each operation | v0.3.0 | 24f3bbe8 |
|---|---|---|
| 1,000 single connections | 22.1, 13.4, 13.7 | 13.4, 20.3, 20.0 |
| 128 pipelines of 16 | 3.06, 3.05, 2.64 | 3.10, 3.12, 2.90 |
| Thousands a second, for those pipelines | 281, 273, 299 | 305, 300, 315 |

Both builds fall into one of two modes with single commands, and are level within each. We guess that the load's threads land near the gateway's core or far from it, but did not trace that. So the loss since v0.3.0 is about won back, and no more can be claimed.

**The target of 1.5 times v0.3.0 is out of reach for single commands.** A read and a write for each take 70% of that release's time, so a gateway with no code at all would gain 1.45.
For pipelines it is not ruled out, but what remains is flat. Copying takes 8% of the profile, a link's headers and answers 8%, parsing 5% and the fetching itself 3%. No other line has over 1.5%.

| Not kept, or not built | Why |
|---|---|
| io_uring for clients' sockets | A model gained 5%. |
| A request's rare fields behind a pointer | It would halve a request. The misses that it could save are about 5% of the profile. |
| Huge pages under the gateway's heap | In a trial they gained 4 to 6% in four runs of four, for 40 MB more in every gateway and a slower start after a crash. |
| A link to each of a node's workers | It divides each batch, and a further write and read cost as much as several commands. |

## What is not known

We could not tell the cost of ids apart from that of batching. At a fixed rate the nodes spend less on numbered writes from a gateway than on plain ones from 64 direct pipelines, since they get
fewer and larger batches. A fair test needs plain and numbered writes on the same links.

At 20,000 operations a second, a read takes 0.18 ms longer than directly, and a lone read 0.11. The lone figure equals HAProxy's, so it is the price of a hop. We guess that the rest is reads that
wait behind other clients' writes to their partition, and one worker's sends.
