# `baton follow` left torn lines in its output

**Found by** an independent tester of streams and sinks (a model), and a reading of the journal (by a model).

**How it showed.** A run that was killed inside a write left a cut `db2 p…` line in a file for good. In a pipe, a line of over 1 MiB could be cut, and the next run's first line joined it.

**Cause.** The pattern for the command's own lines lacked the database. A write that does not fit in a pipe ends with its process, and cannot be taken back.

**Fix.** The pattern has the database. A line that does not fit is put in a temporary file and written by `cat`, in a process group of its own. That holds a lock on the pipe, for which the next run waits. It ignores the signals with which a service manager stops all of a service's processes.

**What remains.** The line can still be cut if `cat` gets `SIGKILL` too, or cannot be started: without Linux or a temporary folder. [Baton itself](pipe-lines-cut-without-a-shell.md) now stands in for `cat`.
Only a pipe that holds the whole line would close that. We asked for one of 8 MiB, and Linux refused: above `fs.pipe-max-size` it takes `CAP_SYS_RESOURCE`.
So no fix exists. The end of a line that is longer than the pipe can enter it only after the reader has taken the start. If every writer is killed between the two, the reader has a cut line.

**Test.** `TestEveryCutOfATextLineIsKnownAsTorn`, `TestALineLongerThanAPipeOutlivesItsRun`.

**Cost.** A process for each such line. Not measured.
