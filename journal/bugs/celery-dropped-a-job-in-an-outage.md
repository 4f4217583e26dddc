# Celery dropped a job when an outage outlasted the gateway's timeout

**Found by** a tester of stock clients.

**How it showed.** A worker popped a job, the cluster went down for 5 s, and the write that notes the job got `UNAVAILABLE`. Celery does not repeat that write.

**Cause.** A gateway had one timeout, which must be under that of its least patient client. Celery needed a gateway of its own.

**Fix.** `--user-timeout` gives a user a longer one. Only a command's deadline follows it. Windows, and the margins before a deadline, still go by `--timeout`, so one user's patience makes nobody's queue longer. For the same reason it cannot be shorter. A drain cuts it back, so a stop takes no longer than before.

**What remains.** An outage that outlasts that timeout too, or a stop of the gateway during one. Celery does not repeat the write. To hold it for longer [has not been tried](../second-reading-of-open-bugs.md).

**Tests.** `TestAUserWithItsOwnTimeoutOutlastsAnOutage` and its two neighbours.
