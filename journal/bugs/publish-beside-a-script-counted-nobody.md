# A transaction's `PUBLISH` counted nobody beside a long script

**Found by** an independent tester of the gateway (a model).

**How it showed.** While a long script ran at the channel's home, `EXEC` gave 0 subscribers, though one heard the message.

**Cause.** A message that passed a script got a fixed reply of 0, and the home's reply had since become the client's.

**Fix.** The home counts the subscribers there too.

**Test.** `TestATransactionsMessagePassesALongScriptAtItsHome`.

**Cost.** None.
