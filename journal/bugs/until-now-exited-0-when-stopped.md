# `baton follow --until now` exited with 0 when it was stopped short

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A way back was held up by a full Redis, and got Ctrl-C. It exited with 0, though Redis had 1,327 of 3,000 keys. Going back rests on that exit status.

**Cause.** A signal is the normal end of a run without `--until`, and both were treated alike.

**Fix.** Such a run fails unless it had caught up. It saves its positions as before.

**Test.** `TestAFollowerThatIsStoppedShortOfNowFails`.

**Cost.** None.
