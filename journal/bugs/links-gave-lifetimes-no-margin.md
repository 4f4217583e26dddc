# Lifetimes that came on a link got no margin

**Found by** reading the general way beside the short one.

**How it showed.** After two short pauses that stopped an active's clock, a key that had been set between them through a gateway ended early, by about the first pause. Direct clients' keys did not.

**Cause.** A clock that a pause has put behind gives each new lifetime a [margin](../short-pauses.md), and may later jump by that. A track that ran a request as it was read copied its link's reading of the clock, but not the margin.

**Fix.** `Executor.ShareTime` copies both. The short way had both from the start.

**Test.** `TestShortPausesEndNoHoldEarlyThatCameOnALink`. Without the fix, a hold lost 35 to 43 ms under each of its four seeds.

**Cost.** None.
