# A Celery worker exits when an outage outlasts its gateway's timeout

**Found by** an independent tester of clients (a model). **Open,** and met by advice in the manual.

**How it showed.** All nodes were down for 5 s. The worker's `BRPOP` got `UNAVAILABLE`, and it exited. With Valkey it loses its connection, and reconnects.

**Cause.** Celery takes any error reply for fatal. A gateway cannot know it from other users of redis-py, and to close a connection in place of the error would have those send their writes again.

**What helps.** With a gateway of `--timeout 50s`, the tester's workers ran 306 jobs of 306 through five outages of 4 to 9 s. With `broker_channel_error_retry` alone they lived, but 1 to 2% of jobs had not run 70 s later. In six more runs of 6,000 jobs, four jobs stayed in Celery's `unacked` hash, where they wait an hour for its visibility timeout. In one run three were in neither that nor the queue. Celery writes the hash only after its pop, so an error there would drop the job, but that run had no record to show it. A node that is killed at just that point does show it: the job is in neither place, and never runs. With `--timeout 50s` it runs.

**Other answers were tried,** by rewriting `UNAVAILABLE` in a proxy. The cells count the workers that outlived three outages of 14 s.

| In its place | Idle | With a backlog |
|---|--:|--:|
| No change | 0 of 1 | 0 of 1 |
| Null for a pop, which may be a wrong answer | 1 of 1 | 0 of 1 |
| `LOADING` for a pop, which redis-py takes for a lost connection | 1 of 1 | 0 of 1 |
| `LOADING` for any command, after which clients resend a whole pipeline | 2 of 3 | 1 of 3 |
| Closing the connection, likewise | 1 of 1 | 0 of 2 |

A busy worker has a write on its way when the outage begins, and exits at its `UNKNOWN`. Whatever Celery survives there, redis-py answers by sending the write again. So no reply both keeps the worker and keeps P8, and only waiting does.
A second reader checked the argument, but did not repeat the trials. It covers busy workers only: by the table, `LOADING` for a pop that was never sent might keep an idle one.

**Tests.** `e2e/known/celery_exits_in_an_outage.py`. The dropped job has [its own entry](celery-dropped-a-job-in-an-outage.md).
