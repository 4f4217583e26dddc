# A reply that was dropped for memory could garble a connection with TLS

**Found by** reading (a model), and not shown on real processes.

**Cause.** A gateway that is short of memory puts errors in place of the long replies that have not begun to leave. But a socket with TLS encrypts up to 64 KiB before it counts them as taken, and later skips as many bytes of what it is offered. The client would get the start of the old replies and the rest of the new ones.

**Fix.** On a gateway with TLS, a reply within that reach of a full socket counts as begun.

**Test.** `TestNoReplyIsDroppedThatTLSHasEncryptedAlready`, which failed before.
