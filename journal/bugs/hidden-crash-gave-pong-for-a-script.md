# After a hidden crash, a transaction's unknown script was answered `PONG`

**Found by** an independent tester of the gateway (a model).

**How it showed.** `MULTI`, `INCR`, `EVALSHA_RO` of an unknown hash and `EXEC` gave `[2, PONG]`.

**Cause.** A `PING` holds such a script's place, and the gateway writes `NOSCRIPT` into the reply. The next gateway passed on the node's reply as it was.

**Fix.** Such a transaction breaks the trail, as one with an unknown `EVALSHA` already did. No stand-in can give the error itself, since a script may not return that code.

**Test.** `TestATransactionsUnknownScriptGetsNoResultAfterAHiddenCrash`.

**Cost.** A crash closes that connection.
