# `baton recover` never returned in a standby

**Found by** an independent tester who followed up earlier leads (a model).

**Symptom.** With the primary lost, it recovered every partition of the standby, took the mark away without saying so, and waited for ever.

**Cause.** It waited until the partitions served. A loading standby's do so only once a shipper has come.

**Fix.** It says beforehand that `promote` will need `--accept-torn`. It returns once the partitions wait only for a shipper, and says what to do next.

**Test.** `TestAPromotedClusterThatIsRecoveredAsAStandbySetsItsOwnWritesAside`, which recovers with no shipper.

**Cost.** None.
