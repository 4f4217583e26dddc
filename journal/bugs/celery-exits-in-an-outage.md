# A Celery worker exits when an outage outlasts its gateway's timeout

**Found by** an independent tester of clients (a model). **Open,** and met by advice in the manual.

**How it showed.** All nodes were down for 5 s. The worker's `BRPOP` got `UNAVAILABLE`, and it exited. With Valkey it loses its connection, and reconnects.

**Cause.** Celery takes any error reply for fatal. A gateway cannot know it from other users of redis-py, and to close a connection in place of the error would have those send their writes again.

**What helps.** With a gateway of `--timeout 50s`, the tester's workers ran 306 jobs of 306 through five outages of 4 to 9 s. With `broker_channel_error_retry` alone they lived, but 1 to 2% of jobs had not run 70 s later, which was not traced.

**Test.** `e2e/known/celery_exits_in_an_outage.py`.
