# A node closed workers that read their jobs slowly, and the jobs were lost

**Found by** an independent tester of clients (a model).

**How it showed.** Six workers each popped 10 MiB, and read at 200 KB/s. Four were closed as stalled.

**Cause.** Progress meant a successful write, and the kernel tells of room only once a third of its buffer of 4 MB is free.

**Fix.** A full socket is tried once a second. [Another fix](stalled-reader-lost-its-job.md) is for those that read more slowly still.

**Test.** `TestAClientThatReadsSlowlyIsNotTakenForStalled`.

**Cost.** One system call a second for each full socket.
