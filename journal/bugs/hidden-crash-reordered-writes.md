# A hidden crash put a pipeline's writes out of order

**Found by** independent testers of the gateway and of a record of requests (models).

**How it showed.** `RPUSH k 0` to `299` waited on a node, and the gateway was killed. All succeeded, and the list was 129 to 278, 0 to 128, 279 to 299.

**Cause.** The next gateway skipped the open numbers one by one, while the node still ran the dead gateway's link. So one number was skipped and the next ran, and the first then ran afresh.

**Fix.** `ONCE.SKIP` with a `first` of 0 uses up all of an id's open numbers in one step, and only then are replies fetched. It logs the same records as before. The all-or-nothing `ONCE.SKIP` would not do: it frees the replies below its first number, so it would take two round trips for each write that had run.

**Test.** `TestNoWriteOfADeadGatewayRunsBehindOneThatIsToRunAfresh` and `TestASkipTakesAllOfItsNumbersOrNone`.

**Cost.** One more round trip after a crash. A node of an earlier release refuses the new request. If two or more of an id's writes never reach such a node, the connections with writes under that id are closed.
