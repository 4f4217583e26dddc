# Celery ran a task twice at a gateway's crash

**Found by** a tester: with four kills of a supervised gateway, one of 4,000 tasks ran twice and one stayed unacknowledged.

**Traced** with Celery 5.6 on its defaults, 4,000 tasks and eight kills. redis-py was made to log each connection that it lost, what that had last sent, and whether it had ever popped.

| Server | Lost connections | Of those, had popped | Tasks run twice | Not run | Unacknowledged |
|---|---|---|---|---|---|
| `--supervise` | 32 | 0 | 7 | 2 | 1 |
| The same again | 34 | 0 | 6 | 3 | 3 |
| `--supervise --hide-crashes` | 13, all subscribers | 0 | 0 | 0 | 0 |
| Valkey, syncing each write, killed and restarted | 24 | 2 | 0 | 5 | 4 |

**Cause.** No reply was wrong, and no connection that pops was lost. Celery pops on one connection and does the rest on others, which have no trail by default. Each task that ran twice or stayed unacknowledged was named in a command whose connection was lost:

- The producer's `LPUSH` had run, and was sent again: 4 and 3 of the tasks that ran twice.
- The worker was finishing the task, whose `GET` failed, and it came again marked as redelivered: the other 3 and 3. The worker logged that it could not acknowledge, and that it restored unacknowledged tasks.
- The `MULTI` by which the worker notes a task that it has just popped failed, and Celery dropped the task. If that had run, the task stays unacknowledged, for Celery to restore after its visibility timeout of an hour. If not, it is gone. In the second run the log named the tasks, and those were exactly the three that had not run.

**First answer.** None in the gateway: this is [the limit](../../docs/limits.md#losses-that-remain) on a client that loses its connection, and `--hide-crashes` removes it. The manual now tells Celery's users to set that. Trails for all by default would cost each command a quarter more time.

**Fix.** That left a lost task as the default, so `--supervise` now keeps every connection unless `--hide-crashes=false` is given. A trail takes at least 12 KiB, so in a small container the default of `--max-connections` is halved.

**Test.** `TestAHiddenCrashKeepsBusyConnectionsAndRunsEachWriteOnce` now gives only `--supervise`, and fails with v0.5.0.

**Cost.** About [a fifth of a pipeline's rate](../gateway-crashes.md#measured), as measured when the option was built.
