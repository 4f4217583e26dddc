# A cluster that was recovered as a standby erased its own writes

**Found by** the author of the standby, by reading. An independent tester (a model) reproduced it.

**Symptom.** Two of a promoted cluster's three nodes came back on disks from before the promotion. After `baton recover` it was a standby again, and the old primary loaded it. The current disk returned, and was erased with no orphan.

**Cause.** A standby's copies were never vetted, since all that they have was taken to come from the primary.

**Fix.** They are vetted as any other, against the active's failover log. That may be behind theirs, so a copy is set aside only if it has saved changes on another branch, or changes after a promotion or recovery that the active lacks. A shipper also refuses to load a snapshot over a log from a later epoch than the primary's.

**Test.** `TestAPromotedClusterThatIsRecoveredAsAStandbySetsItsOwnWritesAside`.

**Cost.** A standby's copy asks its active before it is replaced or removed.
