# A surge through many gateways left large and crossing writes in doubt

**Found by** measuring what [credit](../credit.md) had left out.

**How it showed.** With no fault, a fourfold surge of 100 KB values through 16 gateways left 2,135 writes `UNKNOWN`, and one of `MSET`s left 488.

**Cause.** Those windows had fixed least sizes, which added up over gateways. Once they are divided, a link has one or two requests in flight, and several rules took the long gaps between its answers for an outage.

**Fix.** [Many links](../many-links.md) has the rules, and what each gains.

**Tests.** `TestASurgeOfLargeOrCrossingWritesLeavesNoneInDoubt`, and `TestGatewaysThatRefuseKeepTheirShare` for the unfairness that was found with it.
