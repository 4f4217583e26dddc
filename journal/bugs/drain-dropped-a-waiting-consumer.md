# A draining gateway closed a waiting `CHANGES.CONSUME` with no answer

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** `SIGTERM` during a call with `BLOCK 3000` gave a closed connection.

**Cause.** A closing connection waited for its queued requests and its pop, but not for such a call.

**Fix.** Closing ends the call's wait, and the connection stays until it is answered.

**Test.** `TestDrainingAnswersAWaitingConsumer`.

**Cost.** None.
