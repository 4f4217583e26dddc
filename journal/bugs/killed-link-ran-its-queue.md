# A removed user's queued tagged requests went on running

**Found by** an independent tester of access and heavy load (a model).

**How it showed.** A user sent 2,000 slow numbered scripts and was then removed and killed. They were still writing and reading 20 s later.

**Cause.** A kill waits for the replies that a connection is owed, and on a link that included every queued request.

**Fix.** A kill drops the requests that are queued or parked (`dropWaiting`). `RESET` waits for a link's requests and then ends the link, since a connection without a login could not be found by its user.

**Test.** `TestAKilledLinkRunsNoneOfItsQueuedRequests`.

**Cost.** None. A gateway sends dropped requests again, as after any broken link.
