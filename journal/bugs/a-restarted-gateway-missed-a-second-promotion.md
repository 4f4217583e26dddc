# A restarted gateway missed a second promotion

**Found by** an independent tester of the standby (a model).

**How it showed.** A supervised gateway crashed while a primary that had itself been promoted was down. The next gateway never went over to the standby.

**Cause.** A briefing named the cluster and its history, but not its pair and reign. So the next gateway took the cluster for a first primary, and the promoted standby for no relative of it.

**Fix.** The briefing has both, for a crash and for a handover.

**Test.** `TestASuccessorFollowsAPromotionThatIsNotTheFirst`, which failed before.
