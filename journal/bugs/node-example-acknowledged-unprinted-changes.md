# The Node.js example acknowledged changes that it never printed

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** With a busy reader and one `SIGTERM`, 4,727 of 5,000 changes were committed and never printed.

**Cause.** `console.log` to a full pipe only queues in memory, and the loop sent the cursor back at once.

**Fix.** It waits for each write's callback.

**Test.** "JavaScript with a busy reader" in `TestPythonAndJavaScriptConsumersGetEveryChangeInOrder`.

**Cost.** None.
