package main

// These bugs let an unsaved write escape, or misreport its outcome.
var _ = area([]bug{
	{
		name: "streams-unsaved-changes", test: "replica/partition.TestUnsavedWriteEscapesNeitherByReadNorByStream",
		symptom: "P1 saved|P3 branch",
		edits:   []edit{{"replica/partition/stream.go", "c.log.Lend(next, c.log.Saved,", "c.log.Lend(next, c.log.Last.Index,"}},
	},
	{
		name: "dirty-reads", test: "replica/partition.TestUnsavedWriteEscapesNeitherByReadNorByStream",
		family: "leases", symptom: "P6 linearizable",
		edits: []edit{{"replica/partition/gate.go", "g.saved = index <= c.log.Saved;", "g.saved = true;"}},
	},
	{
		name: "no-undo", test: "replica/partition.TestAbandonedWriteIsUndone",
		symptom: "copies:|P2 replay|undo steps",
		edits:   []edit{{"replica/keys/apply.go", "if k.undo {", "if false {"}},
	},
	{
		name:    "moved-for-a-write-that-ran",
		symptom: "P7 refused",
		edits:   []edit{{"front/session/settle.go", "h.Changed() && v.Outcome != partition.Lost", "false"}},
	},
	{
		name: "doubt-taken-for-loss", test: "replica/partition.TestDeposedActiveNeverCallsADoubtfulWriteRefused",
		symptom: "P7 refused",
		edits:   []edit{{"replica/partition/gate.go", "Outcome: Unknown", "Outcome: Lost"}},
	},
})
