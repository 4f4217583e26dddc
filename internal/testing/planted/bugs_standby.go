package main

// These bugs tear or lose what a promotion keeps, or let two regions serve.
var _ = area([]bug{
	{
		name: "a-promotion-keeps-the-tail", test: "replica/partition.TestAPromotionEndsAtTheMarkThroughFaults", odds: unseen,
		edits: []edit{{"replica/partition/standby.go", "!c.abandon(r.MarkOf(c.id), t)", "false"}},
	},
	{
		name: "a-standby-holds-alone", test: "replica/partition.TestAPlaceIsHeldOnlyOnceEveryMemberHasSyncedIt", odds: unseen,
		edits: []edit{{"replica/partition/standby.go", "case ok && held >= index:", "case ok || held >= index:"}},
	},
	{
		name: "a-mark-below-what-was-loaded", test: "replica/partition.TestAFirstMarkIsNotBelowWhatALoadingStandbyHasSaved", odds: unseen,
		edits: []edit{{"replica/partition/standby.go", "m.least = c.log.Last.Index", "m.least = 0"}},
	},
	{
		name: "a-promotion-goes-by-its-own-clock", test: "replica/partition.TestTimeAfterAPromotionIsNeverAheadOfThePrimarys", odds: unseen,
		edits: []edit{{"replica/partition/standby.go", "max(t.Map.Reign.AheadMs, 0)+nodesApartMs", "nodesApartMs"}},
	},
	{
		name: "loading-forgets-the-clocks", test: "replica/partition.TestTimeAfterAPromotionIsNeverAheadOfThePrimarys", odds: unseen,
		edits: []edit{{"cluster/partmap/reign.go", ", AheadMs: r.AheadMs}", "}"}},
	},
	{
		name: "a-promotion-repeats-mail", test: "replica/partition.TestMailFromBeforeAPromotionIsNeverPublishedAgain", odds: unseen,
		edits: []edit{{"replica/partition/mail.go", "m != nil && m.Reign.Forks(s.Epoch)", "false"}},
	},
	{
		name: "a-fenced-epoch-resumes", test: "replica/partition.TestAFencedEpochRunsNothingButShowsItsLog", odds: unseen,
		edits: []edit{{"replica/partition/lead.go", "if !l.withholds && c.opensSoon(t)", "if c.opensSoon(t)"}},
	},
	{
		name: "a-mark-outlives-old-disks", test: "control/controller.TestAMarkIsRefusedUnlessItsRecordsAreSureToBeHeld", odds: unseen,
		edits: []edit{{"control/controller/standby.go", " || q.Recovery != r.Recovery", ""}},
	},
})
