# One client's `DBSIZE`, or read of a lent key, stopped everybody's writes to a lender

**Found by** an independent tester of the core (a model). The first came with [the fix for counts](count-passed-a-transaction.md).

**How it showed.** While a loan lasted, one client looped on `DBSIZE` or `RANDOMKEY`. Other clients' writes to the lender's free keys all got `UNKNOWN` or `UNAVAILABLE`. A `GET` of the lent key did likewise, if the gateway had yet to write there.

**Cause.** A node never handed a sweep back, so it held up its gateway's whole queue, also behind a long script. And a gateway's request for an id never passed a read that was handed back.

**Fix.** A sweep is handed back as any request is, but only for a loan that is 400 ms old, since it would otherwise meet newer ones for ever. The request for an id goes first after a recall.

**Tests.** `TestACountThatWaitsForALoanShutsNobodyOut`, `TestACountBehindALongScriptLeavesNoWriteInDoubt` and `TestAReadOfALentKeyDoesNotKeepOthersFromGettingAnID`.

**Cost.** None. Requests behind a count still wait for a loan's first 400 ms.
