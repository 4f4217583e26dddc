# A node closed workers that read their jobs slowly, and the jobs were lost

**Found by** an independent tester of clients (a model).

**How it showed.** Six workers each popped 10 MiB, and read at 200 KB/s. Four were closed as stalled.

**Cause.** Progress meant a successful write, and the kernel tells of room only once a third of its buffer of 4 MB is free.

**Fix.** A full socket is tried once a second. A client that reads nothing at all is still closed after a minute, or after 5 s while others wait for its memory, and a popped element goes with it. Keeping it would let one stopped client block all large replies for good. Pushing the element back was not built: that would be a new write, which nobody has asked for and which may fail. `BLMOVE` is safe from that.

**Test.** `TestAClientThatReadsSlowlyIsNotTakenForStalled`. `e2e/known/stalled_client_loses_its_pop.py` shows what stays.

**Cost.** One system call a second for each full socket.
