package main

// These bugs lose a write that was acknowledged.
var _ = area([]bug{
	{
		name: "active-acks-before-sync", test: "replica/partition.TestWriteWaitsForEveryMembersSync",
		symptom: "P1",
		edits: []edit{
			{"storage/frame/frame.go", "p.state&p.frame.all == p.frame.all", "(p.state|1)&p.frame.all == p.frame.all"},
			{"replica/partition/gate.go", "return complete, waits", "return complete && len(l.route) > 1, waits"},
			{"replica/partition/lead.go", "c.lead, c.log.Synced", "c.lead, c.log.Last.Index"},
		},
	},
	{
		name: "replica-acks-before-sync", test: "replica/partition.TestWriteWaitsForEveryMembersSync",
		symptom: "P1",
		edits:   []edit{{"replica/partition/inlet.go", "synced = in.unsynced[0].packet - 1", ""}},
	},
	{
		name: "frame-outlives-a-seal", test: "replica/partition.TestAFrameThatASealedCopyIgnoredSavesNothing",
		symptom: "P1|P6",
		edits:   []edit{{"replica/partition/gate.go", "l.calm.Load() != calm", "false"}},
	},
	{
		name: "lanes-pass-each-other", test: "storage/frame.TestEachQueueGetsAPartitionsEntriesInOrder",
		odds:  unseen,
		edits: []edit{{"storage/frame/lane.go", "l = last.lane", ""}},
	},
	{
		name: "journal-never-syncs", test: "storage/journal.TestPowerCutsKeepEverySyncedEntryOverManyLaps",
		symptom: "P1 (saved|rollback)",
		edits:   []edit{{"storage/journal/journal.go", "file.Sync(); err != nil {\n\t\treturn err", "error(nil); err != nil {\n\t\treturn err"}},
	},
	{
		name: "refill-undoes-the-tail", test: "replica/partition.TestARefillInALateEpochUndoesNoWrite",
		family: "refills", symptom: "a command ran on keys at record",
		edits: []edit{{"replica/partition/fresh.go", "func() bool { c.apply(); return true }", `func() bool {
			if c.lead != nil && c.lead.phase == opening && c.keys.Applied() > c.log.Saved && c.care.snapshotting == nil {
				saved := c.log
				saved.Last.Index = saved.Saved
				c.keys.Cut(&saved, -1)
			}
			c.apply()
			return true
		}`}, {"replica/keys/keys.go", "k.lastChange = min(k.lastChange, keep)", "if bytes >= 0 { k.lastChange = min(k.lastChange, keep) }"}},
	},
	{
		name: "trims-without-a-snapshot", test: "replica/keeper.TestRepeatedCrashesLoseNothingAcknowledged",
		symptom: "no progress|P5 progress",
		edits:   []edit{{"replica/upkeep/holds.go", "hold |= NeedSnapshot", ""}},
	},
})
