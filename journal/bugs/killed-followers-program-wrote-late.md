# A killed follower's program stored its batch after the next run's

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** `baton follow --position-file` got `SIGKILL` while its program was slow over part of a snapshot, and was started again. The old program then stored its batch, and 2,439 of 10,000 keys stayed old.

**Cause.** The program has a process group of its own, and outlived the run. Without a name its lines have no token, and a snapshot's have no sequence.

**Fix.** A shell in the program's group waits on a pipe from the run, and kills the group when that closes. Linux's signal for a parent's death would have spared the children of a wrapper script.
At first the shell had the run's variables. Another tester (a model) found that with `TMOUT` among them, bash stopped waiting and killed a healthy run's program. It gets none.
The shell was also looked for in `PATH`, so a run whose `PATH` had none had no guard. It is `/bin/sh`, as for `system(3)`, and so is the one that writes a long line to a pipe. A tester (a model) found the same of its `cat`, which is `/bin/cat`.
The container image has no shell, and no program to run either. In one built on it, the kernel kills the program if the run was the container's first process.

**What remains.** A request that has already left the program, or `baton follow --http`, [cannot be called back](deposed-followers-late-batch.md).

**Test.** `TestAProgramAndItsChildrenDieWithTheirRun`, `TestAShellsTimeoutKillsNoProgram`.

**Cost.** One more process. A program no longer sees its input end if its run is killed.
