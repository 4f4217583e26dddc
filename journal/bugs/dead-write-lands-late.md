# A killed node's last journal write landed over acknowledged writes

**Found by** an independent tester who checked a record of requests (a model).

**How it showed.** Three nodes were killed while a throttled disk held a journal write of each, and were restarted outside the throttle. They acknowledged five writes. The old writes then reached the disk, at the same offset. After the next restart all three journals were corrupt, and the five keys were gone.

**Cause.** Workers wrote the journal with asynchronous I/O. Linux waits for such writes when it frees a process's memory, normally before it closes the files. The heir turns that order round, so that ports close early, and so the folder's lock went while a write was in flight. A sync by the new process does not wait for another's direct write.

**Fix.** The journal is written only by a thread that waits for each write. A killed process keeps its files, and so the folder's lock, until that thread's write has ended.

The first fix locked the journal's own descriptor, which an asynchronous write holds until it ends. That worked, and went with the asynchronous path when that also turned out to [block workers](frozen-file-system-blocks-a-worker.md).

**Test.** `TestAKilledNodeKeepsItsFolderUntilItsLastWriteHasEnded`. The tester's case, with a real throttle, passes on one node and on three.

**Cost.** A node that is killed in the middle of a write keeps its ports until the write ends. If the disk hangs, its peers notice only its silence.
