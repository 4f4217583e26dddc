# A node closed workers that read their jobs slowly, and the jobs were lost

**Found by** an independent tester of clients (a model).

**How it showed.** Six workers each popped 10 MiB, and read at 200 KB/s. Four were closed as stalled.

**Cause.** Progress meant a successful write, and the kernel tells of room only once a third of its buffer of 4 MB is free.

**Fix.** A full socket is tried once a second. A client that reads nothing at all is still closed after a minute, or after 5 s while others wait for its memory, and a popped element goes with it. Keeping it would let one stopped client block all large replies for good, and pushing the element back could deliver it twice, since part of a reply may be all that its client needs. `BLMOVE` is safe from that.

**Test.** `TestAClientThatReadsSlowlyIsNotTakenForStalled`.

**Cost.** One system call a second for each full socket.
