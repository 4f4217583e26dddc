# Consumers kept a change that a mended log had left out

**Found by** an independent tester of the operator's tools (a model), as a lead.

**How it showed.** In a test, after a forced recovery had accepted [a record that did not fit](record-that-does-not-fit-stopped-nodes.md), a consumer that had read it went on with no rollback. A new one was given the record too.

**Cause.** That recovery keeps every record, so the logs agreed, though they no longer added up to the keys.

**Fix.** A stream whose position is from before such a recovery gets a snapshot from after it.

At first a copy knew of the recovery only if it had met the record since it started, so one that was refilled or had restarted from a later snapshot let the consumer go on. Our first case for that held by mistake: its power cut undid the snapshot's rename.
Now the recovery's branch says so, in the last 16 bits of its id. Those were random, and every release stores and passes them on, so no format changes. To give a snapshot after every forced recovery would have given up history that is sound.
Only such a branch accepts a misfit. Before, a recovery from a sound copy also made a replica that lacked the change count as sound.

**Tests.** `TestAConsumerOfAChangeThatWasLeftOutGetsOneSnapshot`, `TestACopyThatNeverMetAChangeThatWasLeftOutKnowsOfIt` and `TestARecoveryFromASoundCopyAcceptsNoOtherCopysMisfit`.

**A damaged copy.** One whose files are corrupt too takes a snapshot as it starts, and forgets the record. At first we left that, since it takes two faults at once. But a snapshot is only dear, and a kept change is wrong.
So any forced recovery from a damaged copy now gives consumers one: `TestARecoveryFromACopyWithCorruptFilesGivesConsumersASnapshot`. Its branch has a tag of its own. With the same tag it would also have accepted the misfits of other copies, whose keys may differ from its own.

**Cost.** Those consumers get the effect of their unread changes from before the recovery, and not the changes.
One in 65,536 branches of an earlier release's recoveries and restores has those bits by chance, and gives a needless snapshot. If the active meets the record only after a recovery has begun, as in its unsaved tail, it takes a second `baton recover`.
