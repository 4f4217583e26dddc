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

## What we got wrong

- We let a handover wait for a moment with no loan. A pipeline of runaway scripts held it off for minutes. It now cancels the loan.
- We thought only of the active. A replica applied the million-member record under its lock, missed its heartbeats and was declared down. Applying and undoing large records now borrow the keys too.
- We took copying for free. A replica still copied that record under its lock, into the log and the journal, and on two cores that took up to 186 ms of the 300 after which
  a node is down: the pages are fresh. One collector's pause also lasted 67 ms, and the runtime cannot interrupt a copy to begin one. The journal now copies on its own thread, the log keeps a copy made
  before the lock is taken, and long copies go in steps. In five runs each, holds of over 30 ms fell from 13 to one, of 33 ms.
