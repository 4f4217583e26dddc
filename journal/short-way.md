# A short way for plain commands

## The problem

An operation of the on-sale took 19,080 instructions over three nodes, by `scripts/cost`. The commands took 1,840 of those. The layers that only carry a request took 10,300: parsing, looking ahead, dispatch and gates.
The profile was flat, and [two](link-path.md) [rounds](fewer-lines.md) of tuning had gained nothing. Every feature had put its test on every command: a `GET` ran 400 functions.

Until then we had insisted on one path, with no fast twin. That was wrong. Tuning cannot remove a layer, but a second path can pass them all.

## The roofline

A study estimated the unavoidable work at 3,000 instructions, 19 cold cache lines, 0.5 KiB of sockets and 0.6 KiB of files, or 1.4 µs where the nodes took 8.2. A cache miss that is not overlapped cost as much as 1,500 instructions.

## The design

**Sheaves.** A link encodes each answer into a buffer for its turn and its route. That waits for a few frames, and for one counter that any disturbed active raises. If the counter moves, the sheaves dissolve into the old answers and gates, so failovers kept their code.

**The plain flag.** One flag says that nothing rare is going on in a copy. `Copy.lock` clears it, so other code need not know of it. Test builds work it out afresh at each use.

**The short way** runs the same steps in the same `Txn` as the general way, with no runner, operation or meter around them. Publishing, a long string and a script's need for memory all meet stand-ins, which have the job undone.
So scripts and transactions take it too. `GET`, `HGET` and `HGETALL` are **glances**, which need no `Txn`, and share their replies' code with the commands.

A quarter of the simulator's seeds force the general way, and a test compares the replies of the two.

## What each part gains

| Part | Instructions for an operation, over three nodes |
|---|--:|
| Before | 19,080 |
| A reader for links, and sheaves | 17,970 |
| The short way, with glances | 12,430 |

Those are pipelines through a gateway, with no other change. Other work then [made the replicas and streams cheaper](README.md#writes-and-replication), and on top of that:

| Load | Before | After |
|---|--:|--:|
| Pipelines through a gateway: sheaves and the short way | 16,330 | 10,340 |
| Single commands through a gateway: likewise | 20,360 | 14,310 |
| Direct pipelines: the short way, with a gate for each reply | 12,490 | 9,840 |

A link that is behind now runs 2,048 requests in a turn, where it ran 512. That changes no count, since the meter's batches are fixed. In the prototype it was worth 7 to 11% of the time. Turns still grow only with the backlog.

**The target of 0.42, or 8,000 instructions, was missed:** it is 0.55. This is what remains for a pipelined operation.

| Stage | Instructions | Its dearest parts |
|---|--:|---|
| Commands and store | 1,490 | Copying values, finding slots, walking packed hashes |
| Dispatch and checks | 1,270 | Forty functions, none over 100 |
| Looking ahead | 1,200 | SipHash 190, locking 300, the prefetches themselves 220 |
| Parsing | 920 | 65 for each argument, and 75 for each number of a header |
| Record and frame; answers and gates; scripts | 650; 600; 420 | |
| Replicas; streams; journal; the rest | 2,080; 790; 550; 280 | |

The prototype was about 1,400 lower in the first four and in answers. It paid for that with a race, unchecked memory and a second `GET`.

## Where the time goes now

One profile of three real nodes under `baton bench onsale --mix full`, through a gateway, on four crowded cores with folders in memory. 99.6% of one node's calls took the short way.

| Part | Share of the nodes' time |
|---|--:|
| System calls, of which sending is 9, writing files 6 and napping for the beat 6 | 35% |
| The link's reader: writes, scripts and transactions 10, looking ahead 5, glances 4, parsing 3 | 23% |
| Replicas taking and applying | 10% |
| Snapshots, with a history budget of only 150 MiB | 8% |
| Ticks; checkpoints; streams | 4%; 4%; 3% |

The rows overlap where a part makes system calls. So the path of a command is now under a quarter of the time, and fewer instructions there would gain little. Scaling past two workers, and real disks, have not been measured.

## How it was checked

A race build of three nodes with two workers each, over TLS, ran the on-sale, flushes and a kill with no report. 90% of its direct calls took the short way, where the commands of a `MULTI` do not, and 96% with a gateway's added.

Twelve bugs are planted in the new code, and each has a direct test. The simulator catches six within ten seeds of `pipelines`. It had not caught a glance with no roll call, or a sheaf that outlives a seal, after ten minutes on a crowded machine, so only their tests guard those.

Of 250 new seeds of `pipelines`, one failed: in seed 1075 at b39be11e, two keys expired 13 and 21 ms early, after three nodes had been paused with their clocks stopped, and then all had lost power. Both ways take a deadline from the same clock. [The cause](bugs/a-power-cut-after-a-pause-ended-holds-early.md) was in the saved time.

## How it differs from the prototype

The prototype is in [`patches/speed-prototypes-on-the-split.patch`](patches/speed-prototypes-on-the-split.patch).

| The prototype | Here | Why |
|---|---|---|
| Prefetched with no lock | Each of five steps takes the lock | It raced with a thread that replaced the keys, and crashed a node. Publishing addresses atomically would not do, since a step reads slots that may have been unmapped. This costs about 300 instructions. |
| Parsed through `unsafe`, past the end of the input, and took leading zeros | Plain slices; a test compares it with the full parser on damaged input | About 300 instructions. |
| Two sheaves for a route and turn | Three | A read behind an earlier turn's write need not wait for this turn's sync. |
| A track with answers of its own never got back to sheaves while it was busy | They move into sheaves once they wait only for frames | |
| Leases, limited users, databases above 0, single copies and any earlier loan shut it | None does | |
| Samples, scripts and transactions went the general way | They take the short way | At a light load, one command in eight is a sample. |
| Moved the saved point without visiting followers | Does not | It had to know of `minCopies`, which changes without the lock. |
| Sheaves had no deadline | They dissolve at it | Only a single answer can be refused. |

One gateway test failed with the prototype's sheaves: `TestATransactionAcrossPartitionsOutwaitsDueFields`. Its transaction passes through no sheaf, and it still fails that way on e4f9a9eb, with the error of a bug that 84f2e49a has since fixed: a transaction was refused because its own expiries had slowed the saves.
After that commit it passed with the same sheaves under 17 seeds. So we take it that they had only moved its schedule.

## What did not pay

The first two were tried on this code, and the rest on the prototype.

| Design | Result |
|---|---|
| Reading a string's header as one word | 294 instructions for 285: Go's checks of slices are most of it |
| Writing an answer's framing into a fixed array | 205 instructions for 204 |
| A binary header on links | 120 instructions fewer, and 1.03 of the time |
| A gateway that sends each partition to one worker | 0.95 to 1.01 of the time, with two workers |
| Numbering a batch and not each write; a quicker hash; logs that index the frame's bytes | Not built: each was under 2% of the profile |

We expected most from sharing the gate, but passing the layers gives many times as much. We also expected time to follow instructions, and it falls less.
