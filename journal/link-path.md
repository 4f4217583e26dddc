# The path of a gateway's request through a node

The aim was 1.5 times the on-sale that 1b2439f8 serves with each core, through a gateway and with two consumers. The redesigns of v0.4.0 had [taken that to about 0.86](cost-of-level-4.md). **The aim was missed.**

## Where it stands

[The page of figures](figures-before-fe426946.md#throughput) has the figures of 819bade1, which include the gateway's own changes.
The gateway's path is at 1.07 of the release, which is within the noise, or 1.11 with pipelines. Direct clients cost 6 to 11% more than they did. That was not traced for writes, which call no roll.

## Where the time went

Three nodes of one worker shared two busy cores, with 200,000 keys and a real disk. These are shares of their processor time, by `perf`, with 128 pipelines of 16.

| | Before | After the first three changes below |
|---|--:|--:|
| Parsing | 3.7 | 2.9 |
| Giving answers | 6.4 | 4.3 |
| Running the commands, and logging them | 16.3 | 16.3 |
| Prefetching | 4.6 | 5.2 |
| Replicas taking and applying records | 9.1 | 10.3 |
| Streams | 6.2 | 7.0 |
| Ticks | 4.8 | 3.9 |
| The journal's thread, mostly in the kernel | 11.1 | 11.7 |
| The kernel in all | 23 | 23 |

The commands themselves take 5%. No function has over 5%, and only copying and prefetching have over 2%.

## What each change gained

Processor time swung by 30% from run to run on that machine. So one gateway program served every run, and its own time for an operation is the yardstick. These are the nodes' time over the gateway's, with 1,024 pipelines of 32, as the median and range of three runs. A fourth round met an overloaded machine, and is left out. Each row adds to the one above.

| | Nodes over gateway |
|---|--:|
| 1b2439f8 | 1.99 (1.93 to 2.07) |
| v0.4.0 before | 2.27 (2.27 to 2.32) |
| Each request is parsed once, in a group, and a link does not read while it has 64 KiB at hand | 2.26 (2.21 to 2.31) |
| A link that is behind takes turns of up to 2 ms | 2.12 (2.08 to 2.17) |
| Tracks share an executor, and the link awaits each frame once | 2.11 (2.04 to 2.26) |
| The three below, and that day's other work | 2.04 (2.02 to 2.10) |

Only the longer turns stand clear of the noise there. With 128 pipelines of 16, where no link is behind, the three changes together took the nodes from 10.6 and 9.5 µs to 8.7 and 7.8, beside 8.5 and 8.4 for 1b2439f8.

| By itself | Gain |
|---|---|
| Scripts of up to 2,000 steps run under the lock | Holds on one tag, with two workers: 31.8 to 34.2 µs each before, and 28.0 to 29.2 after |
| A copy keeps four request ids within itself, and the one that a write names is prefetched | With a gateway of four workers, the table's share went from 3.8% to 1.9% |
| Connections give their held replies 16 at a time | On the quiet machine, direct writes with no pipelines: 112 to 119 thousand a second without, and 122 to 138 with. With 30% writes the ranges overlap. |
| Names of commands are compared by words | 16 ns to 6, three times for each request |

## The designs

- **A track had an executor of its own,** with its buffer, held replies and task: over a kilobyte for each partition, touched when a request ran and again when it was answered. Each answer cost a wake-up of that task and a reading of the clock. A track now borrows an executor, and keeps it only while a request has to wait. So there is still one path.
- **One queue of answers for the whole link** was not built. A partition that is failing over would hold up the others, or else be scanned at every wake-up.
- **Turns of a quarter of a millisecond** came with the guard against crowds of scripts, where 1b2439f8 ran 512 commands. Each turn ends with two packets, three syncs and their answers. A link's turn is now an eighth of the age of its backlog. Direct connections keep the short one, since a bulk load must not slow the others.
- **A script that outlasts 2,000 steps** is undone and borrows the keys, as all did. It is then marked, so that only its first run is wasted.

## What did not help

| Design | Result |
|---|---|
| Turns of 1.5 ms always, with 128 pipelines | 8.5 and 8.4 µs, against 7.9 and 8.8 |
| At most one sync in 1.5 ms, with the cores saturated | The kernel's share was 29 to 30%, against 29 to 31% |
| A worker dozes until 600 µs after its round began | 27 to 31%. Work gathers by itself once the cores are short. |
| Prefetching for ticks | 4.4% of the profile, against 3.9% |
| Prefetching a stream's fields and its next records | 6.2% against 5.9% |

Not built: a binary header on links. The profile bounds it at about 1% of the nodes' time, for a second wire format. Nor were cached fields for plain commands. A prototype of those gained 1.2 to 1.3 times for direct pipelines, and next to nothing through a gateway.

## Wrong guesses

- **That cache misses were the cost.** With 64 partitions in place of 1,024 the nodes took 6.2 to 6.5 µs, against 6.3 to 6.8. Prefetching has hidden most of them, and what is left is instructions, spread over hundreds of functions.
- **That roll calls wait behind a link's gathering,** when reads across zones were slow. With 2.5 ms added between the nodes, a read took 3.1 ms and a write 3.5, idle or loaded.

## What is left

A `MOVED` still waits 20 ms, since [no rule without timing exists](forwarding.md#when-a-redirect-may-leave). A pipeline of scripts that publish still waits at each change of partition. To end that, a record's mail would have to name the mail that it follows, in another partition's log.
