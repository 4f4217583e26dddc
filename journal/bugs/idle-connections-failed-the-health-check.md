# Idle connections kept a health check waiting

**Found by** an independent tester of users and limits (a model), from the code.

**How it showed.** Behind 256 connections that had no password, `/healthz` got no answer in 20 s. They were kept alive after a request, or owed a body. A liveness probe would restart the node.

**Cause.** The port bounded its connections by accepting no more.

**Fix.** A newcomer takes the place of the connection that has been quiet for longest, once that is 100 ms old. A user's request that is being served goes last.

**Test.** `TestWaitingConnectionsKeepNoProbeOut`.

**Cost.** On a full port, a slow client can be closed where the newcomer used to wait. A flood of over 2,560 connections a second that stay open can still delay a probe.
