# Package `client` called a saved transaction's reply malformed

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** If one command of a transaction failed, `EXEC` gave a `*ProtocolError`, and the connection was dead.

**Cause.** The parser had no case for an error inside an array, and took arrays only 8 deep, where a script may return 1,000.

**Fix.** Such an error is an element, and arrays may be 2,000 deep.

**Test.** `TestAReplyMayHoldErrorsAndNestDeeply`.

**Cost.** None.
