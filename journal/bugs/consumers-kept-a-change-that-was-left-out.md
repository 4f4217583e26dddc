# Consumers kept a change that a mended log had left out

**Found by** an independent tester of the operator's tools (a model), as a lead.

**How it showed.** In a test, after a forced recovery had accepted [a record that did not fit](record-that-does-not-fit-stopped-nodes.md), a consumer that had read it went on with no rollback. A new one was given the record too.

**Cause.** That recovery keeps every record, so the logs agreed, though they no longer added up to the keys.

**Fix.** An active that has left a change out gives a snapshot from after the recovery to any stream whose position is from before it.

**Test.** `TestAConsumerOfAChangeThatWasLeftOutGetsOneSnapshot`.

**What remains.** A copy knows only while it has met the record since it started. So one that was refilled, or has restarted from a later snapshot, lets such a consumer go on. That is by reading: a case with one snapshot and a restart did not show it. The recovery's branch record would have to say so, which needs a new format level. To do this after every forced recovery would give up history that is sound.

**Cost.** Those consumers get the effect of their unread changes from before the recovery, and not the changes.
