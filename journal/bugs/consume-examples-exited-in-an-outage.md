# The examples of `CHANGES.CONSUME` exited in an outage

**Found by** an independent tester who built a shop on Baton (a model).

**How it showed.** `consume.py` ended with `ConnectionError` when its gateway restarted. Both it and `consume.js` ended at `UNAVAILABLE`.

**Cause.** Neither sent the call again, as the manual says to.

**Fix.** Both do.

**Test.** The cases "through an outage" of `TestPythonAndJavaScriptConsumersGetEveryChangeInOrder`.

**Cost.** None.
