# Reads that start before their poll has ended

## The problem

A read must follow any subscription to its key's name that has already reached the gateway, or [Celery hangs](bugs/read-passed-a-subscription.md). Such a subscription may be unread in another worker's socket. So each read first waited for a **poll**, in which every worker acts on its input.

That cost 15 to 23% of the on-sale's rate. A trace of 256 pipelines of 16 showed why: a batch spent 3.0 of its 13 ms waiting for the poll, and in a closed loop every wait costs throughput. A read that waits is also parsed again.

## The design

A read starts at once, on the **guess** that the poll will find nothing (`front/gateway/client/guess.go`).

- A reply that comes before the poll has ended is parked behind its command, in the request's own buffer. So it counts against the memory budget as any held reply does.
- Subscriptions are numbered as they are listed, and each of 1,024 buckets of slots keeps its newest number. If the poll ends with no newer one in a read's bucket, the guess was right. With no new subscription at all, that is one comparison.
- Otherwise all the client's guessed reads leave their queues, and go again in order once the subscriptions are confirmed. Each is answered and counted once. A node runs it twice, as after a failover.

The argument for safety is that a guessed read is like any read that a failover has sent again. Writes already wait for such reads on their partition. Two things differ: the read goes again at the end of its queue, and a parked one is in no queue. So every command but a plain write waits for the guess, and nothing starts while a reply is parked. Test builds check that nothing stands behind a guessed read.
`WATCH`, trails and shared reads need no rule of their own, since they all act on the final answer.

These reads still wait for their poll first:

| Read | Why |
|---|---|
| Its bucket has a subscription already | The guess would probably be lost. This is Celery's usual case. |
| It would be numbered, on a hot key or in a long pipeline | A numbered read cannot run again, and without numbers a hot key gets one write for each sync. |
| Its keys are in several slots, or it may block | One request and one bucket keep the check simple. |
| The gateway is in a handover | The other process must be asked too. |
| An earlier command has just timed out | Its wait must count against the same timeout. |

**Polls end before a round's replies are written** (`Loop.EndInput`). Writing is most of a busy round. A reply often comes in the round after its read, and so always missed its own worker's part of the poll.

## What each gains

These are from `go run ./benchmarks onsale --duration 3s` on a quiet machine, at 497f8a57 with switches for the variants. Each is the median and range of four runs in turn, in thousands a second, with the median µs for an operation and write p99 in ms.

| | 1,000 single commands | µs | p99 | 256 pipelines of 16 | µs | p99 |
|---|--:|--:|--:|--:|--:|--:|
| Reads wait for their poll | 114 (99–126) | 38.9 | 13.3 | 384 (359–419) | 12.1 | 20.2 |
| Guesses | 128 (118–129) | 34.5 | 13.6 | 444 (410–460) | 10.9 | 19.7 |
| **Those, and polls that end before the writes** | **142 (132–167)** | 32.8 | 14.1 | **467 (430–509)** | 10.3 | 18.3 |
| Those, and numbers for the reads ahead of a write | 144 (133–153) | 33.1 | 13.7 | 469 (423–523) | 10.3 | 16.1 |
| No poll at all, which is unsafe | 157 (148–178) | 31.0 | 15.0 | 465 (458–487) | 10.3 | 18.6 |

Guesses alone gain 1.12 and 1.16, and the earlier end of polls a further 1.11 and 1.05. That last figure is within the noise. The last row is the roofline: pipelines have reached it, and single commands are about a tenth short.

Before beats and the short ways, three runs of the first four rows gave 103, 112, 124 and 126 for single commands, and 286, 327, 392 and 350 for pipelines.

**The cost elsewhere.** Write p99 with single commands is about 0.8 ms longer, at the higher rate. A subscription to another name in the same bucket, within a poll, makes a client's guessed reads run twice. Loads with many subscriptions were not measured, and no metric counts lost guesses.

## Other options

| Option | Result |
|---|---|
| Only a lone read starts early, and its reply waits in the output | In a prototype, 1.10 for single commands and nothing for pipelines. Guesses serve both. |
| A write that would wait has its client's earlier reads sent again with numbers | No more throughput, but the pipelines' write p99 was lower in all seven pairs of runs, by 0.2 to 3.8 ms. It was built later, as below. |
| A poll that wakes no worker until a reply is parked | The prototype had it. It was not built, since a worker with a beat is not woken anyway. It may save wake-ups at low rates. |

## Numbering the reads ahead

During a beat, a write that would wait has its client's reads of that partition sent again with numbers. In five turns each, 256 pipelines of 16 served 492 (465–532) thousand a second against 466 (433–493), and write p99 fell from 18.5 to 14.4 ms. The further replies that are logged were not measured.

The prototype did so always. But a numbered read fails wherever writes do: on a full disk, the `GET` ahead of a `DEL` got `UNAVAILABLE`, and no test had noticed. So the partition must have saved a write of that queue's within 250 ms. A read can still fail so in the moment when a disk fills, as one of a hot key could before.

## Wrong guesses, and traps

- The prototype guessed on every read. It so took the numbers off reads of hot keys, and broke `TestANumberedReadIsToldThatItsIDWasLost` and `TestReadsAndWritesOfAHotKey…`. Those looked like faults of the tests. Here such reads wait for their poll, and both pass unchanged.
- A request's kind has its slot within a database, so it cannot say where a read goes again.
- A parked read can be due before its poll is, if it had waited long to start. It then gets more time, since its reply must not leave unchecked.
- The first test of commands that must not pass a guess missed its planted bug. Messages and read-only transactions are kept in order by other rules too. `KEYS` is not.
- The new invariant stopped the planted bug `write-passes-reads` before any client could see it, so the simulator's checker seemed to miss it. That bug now turns the invariant off.
- The tests hang one worker, to hold up a poll for as long as they need.
