# The way back into Redis 8.10 ended at a group's count

**Found by** an independent tester of what Baton assumes of other software (a model).

**How it showed.** After `XGROUP CREATE … ENTRIESREAD 500` on a stream of one entry and a `RENAME`, it ended with "Redis has refused a change".

**Cause.** Since 8.10.0, Redis refuses a payload in which a group has read more entries than were added.

**Fix.** The way back lowers such a count when it writes a whole stream, as Redis's own `XGROUP` does.

**Test.** `TestTheWayBackGivesNoGroupMoreReadsThanEntries`. No Redis after 8.8.0 was run.

**Cost.** None.
