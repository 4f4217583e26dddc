package main

// These bugs are in the rows through which replicas take most records (replica/partition/pile.go), and in their applying.
var _ = area([]bug{
	{
		name: "pile-answers-before-its-sync", test: "replica/partition.TestAPiledWriteWaitsForItsSync",
		symptom: "P1",
		edits:   []edit{{"replica/partition/inlet.go", "in.awaitFrame(f)", "_ = f"}},
	},
	{
		name: "row-counts-as-synced", test: "replica/partition.TestAPiledWriteWaitsForItsSync", odds: unseen,
		edits: []edit{{"replica/partition/pile.go", " && int32(r.batches[r.syncedCount]-p.firstUnsynced) < 0", ""}},
	},
	{
		name: "pile-journals-the-actives-generation", test: "replica/partition.TestARefilledCopyFindsItsPiledRecordsAfterAPowerCut", odds: unseen,
		edits: []edit{{"replica/partition/pile.go", "h.SetOwn(r.generation,", "h.SetOwn(0,"}},
	},
	{
		name: "pile-journals-the-actives-saved-point", test: "replica/partition.TestTheJournalsSavedPointIsNotAheadOfTheCopys", odds: unseen,
		edits: []edit{{"replica/partition/pile.go", "min(r.told, r.synced))\n\tif", "r.told)\n\tif"}},
	},
	{
		name: "pile-checks-no-record", test: "replica/partition.TestARowTakesNoRecordThatIsNotUnderstood", odds: unseen,
		edits: []edit{{"replica/partition/pile.go", " || !run.IsOnePlainRecord()", ""}},
	},
	{
		name: "fields-overwritten-under-a-snapshot", test: "storage/store.TestARunHasTheEffectOfItsRecordsAndLeavesASnapshotAlone", odds: unseen,
		edits: []edit{{"storage/store/apply.go", "if e.header().refs > 1 {", "if false {"}},
	},
})
