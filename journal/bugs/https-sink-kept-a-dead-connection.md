# An HTTPS sink sent every retry down one dead connection

**Found by** an independent reviewer of the code (a model).

**How it showed.** An endpoint's one HTTP/2 connection went silent, and 13 tries in 420 s dialled no other.

**Cause.** In HTTP/2 a timeout ends only the request.

**Fix.** After a try that got no answer, the sink starts a new transport.

**Test.** `TestAnEndpointIsDialledAgainAfterATimeout`.

**Cost.** A handshake for each such retry.
