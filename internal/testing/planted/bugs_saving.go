package main

// These bugs lose a write that was acknowledged.
var _ = area([]bug{
	{
		name: "active-acks-before-sync", test: "replica/partition.TestWriteWaitsForEveryMembersSync",
		symptom: "P1",
		edits:   []edit{{"replica/partition/lead.go", "min(acked, c.synced())", "acked"}},
	},
	{
		name: "replica-acks-before-sync", test: "replica/partition.TestWriteWaitsForEveryMembersSync",
		symptom: "P1",
		edits: []edit{
			{"replica/partition/intake.go", "c.append(run)", "c.append(run); f.synced()"},
			{"replica/partition/intake.go", "l.synced > f.acked", "l.last.Index > f.acked"},
			{"replica/partition/intake.go", "Ack, l.synced, l.synced", "Ack, l.last.Index, l.last.Index"},
		},
	},
	{
		name: "journal-never-syncs", test: "storage/journal.TestPowerCutsKeepEverySyncedEntryOverManyLaps",
		symptom: "P1 (saved|rollback)",
		edits:   []edit{{"storage/journal/journal.go", "j.file.Sync(); err != nil {\n\t\treturn 0,", "error(nil); err != nil {\n\t\treturn 0,"}},
	},
	{
		name: "trims-without-a-snapshot", test: "storage/keeper.TestRepeatedCrashesLoseNothingAcknowledged",
		symptom: "no progress|P5 progress",
		edits:   []edit{{"replica/partition/holds.go", "hold |= NeedSnapshot", ""}},
	},
})
