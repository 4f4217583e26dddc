# A `WATCH` that had failed made the next transaction null

**Found by** an independent tester who recorded clients under faults (a model).

**How it showed.** A `WATCH` got `UNAVAILABLE` in an outage. Much later, a plain transaction on that connection got null, or `CROSSSLOT`.

**Cause.** The watch and its slot were noted before the request was sent, and stayed when it failed.

**Fix.** Failed watches are dropped once the client has every reply and has sent nothing more. They cannot go when the error is written: a `MULTI` that is already waiting in the input was sent on the strength of the watch, and must still get null. So must one after a read that was sent behind the `WATCH` and succeeded, since a client that did not await the error would lose an update. At first that case ran unguarded, as a tester of this fix suspected. Another found the same behind a `WATCH` that the gateway itself refuses, for its slots or its size, so that leaves a failed watch too.

**Test.** `TestAFailedWatchIsForgottenOnceItsClientKnows`. `TestATransactionSentBehindAFailedWatchDoesNotRun`, `TestAWatchThatTheGatewayRefusesGuardsWhatWasSentBehindIt` and `TestAReadBehindAFailedWatchGuardsItsTransaction` hold the other side.

**Cost.** A look at the connection's watches in each round in which it has any; not measured.
