# A long line in a pipe was cut by a second process, or under another user

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** Two processes of a name wrote to one pipe, and short lines landed inside one of over 1 MiB: the reader lost 33 of 2,000 changes.
And under `sudo -u`, a plain `SIGTERM` cut such a line, which the next run's first line then joined.

**Cause.** Only a run's first write, and [the `cat` for a long line](torn-lines-in-the-output.md), took the pipe's lock. And that lock needs the pipe to be opened again, which only its maker's user may do; without it no `cat` was started.

**Fix.** Every write takes the lock. Where the pipe cannot be opened again, the lock is an abstract socket that is named after it, and `cat` inherits that.

[A later fix](pipe-lines-cut-without-a-shell.md) has every writer take both.

**Test.** `TestTwoWritersToOnePipeCutNoLine`, `TestALineLongerThanAnotherUsersPipeOutlivesItsRun`.

**Cost.** A few system calls for each write of up to 4 KiB. A process that is frozen inside a write holds up the others, as it does in a file.
