# `MEMORY USAGE` and `WATCH` counted as uses of a key

**Found by** an independent tester with stock clients (a model), at 4f054195.

**How it showed.** In a cache, both reset `OBJECT IDLETIME`, so a survey of sizes made every cold key look fresh. Valkey counts neither.

**Cause.** They looked their keys up as a read does. So did `EXEC`, to check its watches.

**Fix.** They use a lookup that notes nothing.

**Test.** `TestASurveyOrAWatchIsNoUseOfAKey`.
