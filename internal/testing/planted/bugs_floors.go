package main

// These bugs let old disks pass for current ones, or stop current ones.
var _ = area([]bug{
	{
		name: "recovers-below-the-floor", test: "control/controller.TestNoCopyBelowTheFloorRestartsItsPartition",
		family: "floors", symptom: "recover:",
		edits: []edit{{"control/controller/recovery.go", "if d.outdated(winner) {", "if false {"}},
	},
	{
		name: "logs-no-floors", test: "testing/simulation.TestTwoOldDisksWaitForTheThird",
		family: "floors", symptom: "recover:",
		edits: []edit{{"control/controller/floors.go", "if fs.count == 0 ||", "if fs.count >= 0 ||"}},
	},
	{
		name: "a-voter-adopts-a-map-without-floors", test: "testing/simulation.TestAVoterThatMissedTheirEntriesLearnsTheFloors",
		family: "floors", symptom: "recover:",
		edits: []edit{{"control/agent/floors.go", "if !m.InElectorate(to) {", "if true {"}},
	},
	{
		name: "a-floor-is-unsaved", test: "replica/partition.TestAFloorIsASavedRecord", odds: unseen,
		edits: []edit{{"replica/partition/floor.go", "c.floor.Index = c.log.Saved", "c.floor.Index = c.log.Last.Index"}},
	},
	{
		name: "a-floor-outlives-a-forced-recovery", test: "control/controller.TestNoCopyBelowTheFloorRestartsItsPartition", odds: unseen,
		edits: []edit{{"cluster/partmap/floors.go", " || fs[p].Epoch < m.ForcedEpoch(p)", ""}},
	},
	{
		name: "a-recovery-revives-a-refused-write", test: "testing/simulation.TestAForcedRecoveryRevivesNoRefusedWrite", odds: unseen,
		edits: []edit{{"replica/partition/lead.go", "!c.dropAbandoned(t)", "false"}},
	},
	{
		name: "a-damaged-copy-is-trusted-by-consumers", test: "replica/partition.TestARecoveryFromACopyWithCorruptFilesGivesConsumersASnapshot", odds: unseen,
		edits: []edit{{"replica/partition/lead.go", "c.unfit(), c.files.Damaged,", "c.unfit(), false,"}},
	},
	{
		name: "a-restart-cuts-a-tail-unseen", test: "testing/simulation.TestTheLastCurrentDiskSetsAsideWritesThatItDoesNotKnowToBeSaved", odds: unseen,
		edits: []edit{{"replica/partition/lead.go", "c.restarts())", "false)"}},
	},
})
