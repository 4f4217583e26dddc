# An import that ended during a copy left only the start of the key

**Found by** an independent tester of moving in (a model).

**How it showed.** `--until now` exited with 0 with a tenth of a Redis stream. A flush of the source left an eighth of a list.

**Cause.** A copy deleted the key and built it again in parts. The end of the import closed the connection and dropped the error. A refusal, a kill and a load over older keys did the same.

**Fix.** A value in parts is built under another name, and renamed once every part is confirmed. A shard stops only between batches, and reports their errors. That alone would not survive a kill.

**Test.** `TestAnImportThatEndsDuringACopyLeavesTheKeyWhole`, `TestAValueThatIsRefusedHalfwayReplacesNothing`.

**Cost.** Such a key takes its memory twice for a while, and up to 30 MiB is logged twice. An import that fails first waits for its writes. Not measured.
