# In a transaction, a gateway answered an unknown `EVALSHA` with `ERR`

**Found by** an independent tester of applications and stock clients (a model).

**How it showed.** Code that loads its script again on `NOSCRIPT` did not see that code inside `EXEC`'s reply. A node gives it.

**Cause.** The gateway put a script that returns the error in the command's place, and a script may not return that code.

**Fix.** A `PING` holds the place, and the gateway writes the error into the reply.

**Test.** `TestAnUnknownScriptInATransactionGetsNoScript`, on a gateway and a node. `TestALoadedScriptOutlivesEveryNode` expected the wrong code, and expects the right one as exactly.

**Cost.** None.
