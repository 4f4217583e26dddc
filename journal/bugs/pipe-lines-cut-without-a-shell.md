# A long line in a pipe was cut by another user's follower, or for want of a shell

**Found by** a reading of the journal (by a model).

**How it showed.** A follower wrote while another user's held its lock. With no `/bin/sh`, as in the image, a killed run left 1 MiB of a line of 3 MiB.

**Cause.** The pipe's owner took one kind of lock, and other users another. The process that outlives a run was `sh` and `cat`.

**Fix.** Every writer takes the lock by name, and the pipe's own too if it can. The program starts itself again to write a long line.

**What remains.** Different users in different network namespaces share neither lock.

**Test.** `TestAWriterWaitsForAnotherUsersLine`, `TestALongLineOutlivesARunThatHasNoShell`.

**Cost.** A few more system calls for each write to a pipe, and a larger process for each line of over 1 MiB. Not measured.
