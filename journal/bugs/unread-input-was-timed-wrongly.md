# Unread input was timed wrongly, both ways

**Found by** an independent tester of [the rule for deadlines](../deadlines.md) (a model).

**How it showed.** A pipeline of 20 MB waited a timeout for each 4 MiB in an outage. go-redis sent it again, and an `INCR` ran twice, as in v0.5.0. And connections that always had input waiting got errors 0.7 s into a pause of 1.1 s, if there had been another 2.5 s before. That was new.

**Cause.** A gateway cannot see when backed-up input was sent. It took the next 4 MiB to have come with the last that it had read.

**Fix.** The guess has no size. It ends when the connection is served again. After a timeout it lasts for a quarter of another, even if the input runs dry within a command.

**Tests.** `TestAPipelineOfManyMegabytesWaitsOneTimeoutForAnOutage` and `TestABusyConnectionPaysForNoOutageThatHasEnded` both failed before. The 20 MB now take 1.8 s, and five pauses give no error.

**Cost.** After a whole timeout, a connection with backed-up input can have its commands refused for 0.45 s more. The unread part of a pipeline that meets two outages gets a timeout for each.
