# A node that was stopped left its publishers' messages in doubt

**Found by** an independent tester of direct clients (a model).

**How it showed.** Eight clients published to a node that got SIGTERM. All lost their connections with a command unanswered, and most of those had been heard. A cluster of one did the same to writes.

**Cause.** A stopping node stays while it is refusing commands, so that clients move on, but it never refused a message. It then stopped its threads with replies still held.

**Fix.** A stopping node redirects a message to its home's active. Last of all it closes each client's connection once that has its replies, and waits up to a second for them (`Dismiss` in `front/session/kill.go`).

**Test.** `TestAStoppingNodeSendsItsPublishersOn` and `TestAStoppingNodeAnswersTheWritesThatItHasRun`.

**Cost.** A stop takes up to a second longer if a client is not reading.
