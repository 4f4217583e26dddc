# A killed node's last journal write landed over acknowledged writes

**Found by** an independent tester who checked a record of requests (a model).

**How it showed.** Three nodes were killed while a throttled disk held a journal write of each, and were restarted outside the throttle. They acknowledged five writes. The old writes then reached the disk, at the same offset. After the next restart all three journals were corrupt, and the five keys were gone.

**Cause.** Workers write the journal with asynchronous I/O. Linux waits for such writes when it frees a process's memory, normally before it closes the files. The heir turns that order round, so that ports close early, and so the folder's lock went while a write was in flight. A sync by the new process does not wait for another's direct write.

**Fix.** A file that takes asynchronous writes is locked on the descriptor that they use. A write in flight holds that open file, so the lock lasts exactly as long as the write. Opening the journal waits for it.

Removing the heir would also have passed, but leans on which thread frees the memory, and makes every failover after a kill slower.

**Test.** `TestAFileIsNotOpenedWhileADeadProcessCanStillWriteToIt`. The tester's case, with a real throttle, passes on one node and on three.

**Cost.** One system call for each file that is written. A restart waits until the dead process's write has ended.
