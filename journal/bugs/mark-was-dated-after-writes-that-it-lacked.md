# A mark was dated after writes that it lacked

**Found by** an independent tester of backups and archives (a model).

**How it showed.** An archiver was frozen for 6 s just after `RESUME`. A restore of its next mark printed the time of waking, and lacked 200 writes from before that.

**Cause.** `MARK` gave the place that `RESUME` had noted, with the time of its own request.

**Fix.** `RESUME` notes the time too.

**Test.** `TestAMarkIsDatedBeforeTheWritesThatItLacks`.

**Cost.** None. A mark takes the earliest of its partitions' times, so one upgraded active is enough.
