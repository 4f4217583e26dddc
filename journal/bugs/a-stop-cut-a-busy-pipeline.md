# A stop cut a busy pipeline

**Found by** a reading of the known issues.

**How it showed.** A pipeline that had over 6.8 s of work left at `SIGTERM` lost its connection, and a stock client sent all of it again.

**Cause.** The drain stopped reading then, though the manual allows a stop 30 s.

**Fix.** A connection that has input may start commands until only a timeout and the time to deliver replies are left of 28 s. A longer time alone would only have moved the cut, so what remains is then refused, and the client gets every reply.
The same goes for a TLS connection at a handover. One whose password has been removed keeps the shorter time, and gets the refusals too.

The ports stay open for the first 14 s only, since a pipeline that begins meanwhile must still get its 6.8 s.

**Test.** `TestAStopAnswersAllOfABusyPipeline`.

**Cost.** A connection that has a backlog for all that time makes the stop take 22 s, with the ports closed for the last 7.
A pipeline that arrives more slowly than it is run, for longer than a timeout, still looks like a client that never pauses.
