# `FLUSHALL` never succeeded while a check of the map took over 400 ms

**Found by** an independent tester of the gateway (a model).

**How it showed.** By reading the code.

**Cause.** [It was handed back](waits-that-held-up-a-track.md) after 400 ms, and each sending began a new check.

**Fix.** That part is undone: it stays until its check ends. Keeping the result for the next sending would be unsafe, since that may be a later client's command.

**Test.** `TestFlushAllOutlastsASlowCheckOfTheMap`.

**Cost.** Its gateway's other requests to partition 0 wait for the check, as they used to.
