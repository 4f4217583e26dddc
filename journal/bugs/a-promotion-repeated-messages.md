# A promotion repeated a transaction's message

**Symptom.** Found by reading. A message that was in an outbox at the mark was published by the primary, and again by the promoted standby. Whether it was dropped instead depended on both clusters' forced recoveries.

**Cause.** Its fence is an index of the primary's maps, and was compared with one of the standby's. The test showed that a repeat needs no recovery at all: a promotion itself loses the homes' stamps since the mark.

**Fix.** A promotion counts as a forced recovery of every home. Homes drop all mail from an epoch before it, and never compare that mail's fence. As after a recovery, the subscribers of that time have been closed, so it is owed to nobody.

**Not chosen.** Clearing the fences at a promotion, or shipping the primary's, still repeats what was published after the mark. Nothing in the standby says which messages those are.

**Test.** `TestMailFromBeforeAPromotionIsNeverPublishedAgain`.
