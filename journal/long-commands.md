# Long commands borrow the keys

A script, or a command on a million members, must not hold the partition's lock, or it holds up heartbeats and role changes. The design runs it on a private write set.

A private write set is a second keyspace laid over the first, and every command must read through both: a range of a sorted set with three members added and one removed, say.
That is each data structure written twice. But the store already has undo, for the active's unsaved tail, and a busy partition admits no other command. So the command runs on the real keys,
which are *lent* to it outside the lock, and nobody can see them until it commits or is undone.

What had to change is the role change, which used to touch the keys. Now it only moves the log. Undoing a cut tail and applying new records wait until the loan ends, and a replica
acknowledges from its log alone, so neither waits for the script.

## Where it runs

Nobody knows beforehand that a script is long. Sending each to another thread costs two wake-ups, about 27 µs ([poller-sleep.md](poller-sleep.md)), against 5 to 9 µs for the seat-hold script itself.
So a script first runs on its worker with a budget of about half a millisecond, counted in steps. If that runs out it is undone and run again from the start on its own thread. It has no effect outside
the keys, so nobody can tell.

## Turns

Upkeep used to poll for a moment with no loan. Twenty connections with a script over a seat map left none: history grew to 3.6 GiB against a budget of 256 MiB, and backups failed. Short scripts made expiry 5.7 s late.

A strict queue would hand the keys from worker to worker, and leave them idle for a wake-up each time, which is longer than a short script. So they go to whoever comes first until somebody has waited for a millisecond, as in Go's mutex.
Then they go in rounds: the commands that waited, then one thread (`partition/turns.go`). One block of a snapshot for each 16 ms script would take 25 s for 100 MB, so a snapshot keeps the keys for as long as it waited.

## Commands that were long for no reason

- **A pattern** cost its length times the name's: 60 million steps for one member of 60 KB, on the worker, since only members were counted. Matching all ways at once, 64 to a word, takes a million, and is counted.
- **A union of 5M members** was built whole and then refused. Its largest operand already shows that it cannot fit, so it is refused in a millisecond.
- **Removing 2M members** ran for 4 s and then overflowed the record. Splitting it over records would let a crash or a consumer see half of it. It is now logged as whichever fits, the removed members
  or the rest. Only if neither does is it a `cut` by ranks, since that ends the stream of a consumer that does not know it.

## What we got wrong

- We let a handover wait for a moment with no loan. A pipeline of runaway scripts held it off for minutes. It now cancels the loan.
- We thought only of the active. A replica applied the million-member record under its lock, missed its heartbeats and was declared down. Applying and undoing large records now borrow the keys too.
- We took copying for free. A replica still copied that record under its lock, into the log and the journal, and on two cores that took up to 186 ms of the 300 after which
  a node is down: the pages are fresh. One collector's pause also lasted 67 ms, and the runtime cannot interrupt a copy to begin one. The journal now copies on its own thread, the log keeps a copy made
  before the lock is taken, and long copies go in steps. In five runs each, holds of over 30 ms fell from 13 to one, of 33 ms.

## Steps that could not be interrupted

With the failure timeout at 50 ms, the test of heavy commands failed over a live node that had been silent for 89 ms, during a `ZINTERSTORE` of a million members.
An execution trace of the same commands showed the collector waiting 72 to 89 ms for one goroutine, which was copying a large record. It used `host.AppendLong`, whose steps of 256 KiB were meant to prevent just that.

The steps did nothing. The loop was inlined, so it had no call at which to yield. Go also interrupts by signal, but ignores one that lands inside `memmove`, and with fresh pages nearly all do.
Each step is now a call of its own. Three relatives were mended with it: a short append to a long, full buffer copied all of it; some long values bypassed `AppendLong`; and one raw read of a socket could fill megabytes.

Five traced runs then showed no stop of the world over 20 ms.

The test still failed in 3 or 4 runs of 10, with `node is down` in its log, and we spent some time blaming the host's steal and then fresh huge pages. Both were wrong.
That line came from the kill with which the test ends. What failed was its count of a bystander's writes during `ZREMRANGEBYRANK`, which had become too quick for ten of them.
The test now removes half of the set, which is slow, and passed 8 runs of 8 on the default timeout. We had read the logs through `grep`, and never the failed assertion.

Not all is explained. After these fixes the test of huge pipelines had a node taken for down in 2 runs of 11 on a busy machine, once after 100 ms of silence, and we have no trace of that.
These two tests therefore kept the 300 ms that they were written for, until we had mended [a loop that slept](failure-detection.md#a-node-that-slept-through-its-heartbeats) and [the huge pages](pauses.md#nobody-else-waits-for-a-huge-page).
