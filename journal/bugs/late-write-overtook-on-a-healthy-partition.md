# A late write overtook one that was refused for another partition's sake

**Found by** an independent tester of a node's connections (a model).

**How it showed.** In a direct pipeline, `SET down 1` got `CLUSTERDOWN`, so `SET k 1` behind it got `TRYAGAIN`. `SET k 2` arrived 200 ms later and ran. The client sent `SET k 1` again, and `k` ended as 1.

**Cause.** Such a refusal did not linger, so as not to hold up a partition that serves.

**Fix.** It lingers, for writes. Reads still pass, so a late read may not see the refused write.

**Test.** Parts of this fix and of its tests gave way to [forwarding](../forwarding.md) in a6090809. The nearest now are `TestARefusalStandsUntilTheTransactionBehindItEnds` and `TestAPipelineThatIsWrittenInPiecesKeepsItsOrderAtAMove`.

**Cost.** While a partition is down, a new write to another on the same connection can be refused once more, within 500 ms of a refusal.
