package main

// These bugs give up history that should have been kept.
var _ = area([]bug{
	{
		name: "trims-inside-the-budget", test: "replica/keeper.TestTheStrongestClaimOnHistoryDecides",
		symptom: "P1 trim",
		edits:   []edit{{"replica/keeper/trim.go", "case bytes <= l.budget:", "case bytes <= l.budget/2:"}},
	},
	{
		name: "trims-young-history", test: "testing/simulation.TestADeletedValueLeavesEveryDisk",
		symptom: "P1 trim",
		edits:   []edit{{"replica/upkeep/age.go", "nowMs - 6*a.Step()", "nowMs - 2*a.Step()"}},
	},
	{
		name: "journal-keeps-freed-room", test: "testing/simulation.TestADeletedValueLeavesEveryDisk",
		symptom: "history-age",
		edits:   []edit{{"replica/keeper/keeper.go", "k.eraseJournal()", ""}},
	},
	{
		name: "failed-file-keeps-its-temporary-name", test: "storage/spare.TestAFileThatCouldNotBeListedPassesForNoLaterOneAndLeavesNoTrace", odds: unseen,
		edits: []edit{{"storage/spare/names.go", "case !blockfile.IsTemporary(name):", "case l.listed || !blockfile.IsTemporary(name):"}},
	},
	{
		name: "list-keeps-a-failed-file", test: "storage/spare.TestAFileThatCouldNotBeListedPassesForNoLaterOneAndLeavesNoTrace", odds: unseen,
		edits: []edit{{"storage/spare/names.go", "p.settleList(to)", "p.settleList(from)"}},
	},
	{
		name: "snapshot-keeps-old-replies", test: "testing/simulation.TestADeletedValueLeavesEveryDisk", odds: unseen,
		edits: []edit{{"replica/keeper/snapshots.go", "k.holdsDueReply(c, n)", "false"}},
	},
	{
		name: "dead-copy-keeps-deleted-values", test: "testing/simulation.TestADeletedValueLeavesEveryDisk", odds: unseen,
		edits: []edit{{"replica/partition/tick.go", "case outdated:", "case outdated && false:"}},
	},
	{
		name: "asks-no-copy-for-history", test: "replica/partition.TestHistoryIsGivenUpOnlyWhenNoCopyCanHaveIt",
		symptom: "P1 trim",
		edits:   []edit{{"replica/files/fetch.go", "id != from.Self &&", "false &&"}},
	},
	{
		name: "one-full-disk-gives-history-up", test: "testing/simulation.TestHistoryThatOneFullDiskTrimmedIsFetchedBack", odds: unseen,
		edits: []edit{{"replica/keeper/trim.go", "holds |= upkeep.Elsewhere", ""}},
	},
	{
		name: "a-full-active-keeps-its-role", test: "testing/simulation.TestAnActiveWithNoRoomForANamesHistoryHandsOver", odds: unseen,
		edits: []edit{{"replica/partition/older.go", "return member, true, true", "break"}},
	},
	{
		name: "a-refused-probe-gives-up-all-history", test: "testing/simulation.TestANewCopyWithNoRoomDoesNotTakeHistoryForLost", odds: unseen,
		edits: []edit{{"replica/files/fetch.go", "if final && o.probed {", "if false {"}},
	},
	{
		name: "names-no-donor", test: "testing/simulation.TestHistoryThatAnyCopyHoldsStaysReadable", odds: unseen,
		edits: []edit{{"control/controller/roles.go", "d.keepDonors(all)", ""}},
	},
	{
		name: "fill-holds-no-history", test: "testing/simulation.TestAFillIsNotTrimmedAway", odds: unseen,
		edits: []edit{{"replica/upkeep/holds.go", "hold |= Filling", ""}},
	},
})
