# A shipper crashed at a database that the standby lacked

**Symptom.** `baton standby` panicked in 2 of about 25 runs of `TestAShopMovesToItsStandbyAndBack`. The standby then fell behind, or never finished loading. Nothing was lost.

**Cause.** When two marks wait, the shipper counts the later one's records against the standby's logs, to see whether it may skip the first. That came before the step which gives the standby new databases, and found no log for one.

**Wrong guesses.** The first failure's log was not kept, and I took it for the first load, not the way back. So 150 runs of the first load, which has no database, all passed.

**Fix.** Such a database counts as empty. Every other use of the standby's places comes after `prepare`, which makes the two lists equal. `TestWaitingMarksAreSkippedOnlyWhileThatIsFewRecords` shows it.
