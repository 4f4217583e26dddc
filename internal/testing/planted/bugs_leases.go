package main

// These bugs let an active answer after its epoch has ended.
var _ = area([]bug{
	{
		name: "no-lease-check-on-reads", test: "replica/partition.TestActivePausedPastItsLeaseAnswersNothing",
		symptom: "P6",
		edits:   []edit{{"replica/partition/gate.go", "readBy: host.Never", "readBy: 0"}},
	},
	{
		name: "no-lease-wait", test: "replica/partition.TestNewActiveOutwaitsTheLeaseThatItGranted",
		symptom: "P6",
		edits:   []edit{{"replica/partition/lead.go", "t.Now < c.grantedUntil", "false"}},
	},
	{
		name: "restart-forgets-leases", test: "replica/partition.TestRestartedCopyOutwaitsLeasesOfItsEarlierBoot",
		odds:  unseen,
		edits: []edit{{"replica/partition/copy.go", "env.grantEnd(boot)", "0"}},
	},
	{
		name: "no-drift-margin", test: "replica/partition.TestLeaseOfASlowClockIsOutwaited",
		symptom: "P6", odds: rare,
		edits: []edit{{"replica/partition/copy.go", " + lease/16", ""}},
	},
	{
		name: "holder-sets-the-lease", test: "replica/partition.TestLeaseIsNoLongerThanItsGranterWaits",
		odds:  unseen,
		edits: []edit{{"replica/partition/lead.go", "min(granted, c.env.Lease)", "c.env.Lease"}},
	},
	{
		name: "no-seal", test: "replica/partition.TestSealedCopyHelpsNoEarlierEpoch",
		symptom: "P1|was sent record", odds: rare,
		edits: []edit{{"replica/partition/intake.go", "epoch < c.seal ||", "epoch < c.seal && c.lead != nil ||"}},
	},
	{
		name: "serves-after-handing-over", test: "replica/partition.TestActiveThatHandedBackServesOnlyUnderALaterEpoch",
		symptom: "P6", odds: rare,
		edits: []edit{
			{"replica/partition/roles.go", "c.lead.phase == serving }", "(c.lead.phase == serving || c.lead.phase == handingOver) }"},
			{"replica/partition/txn.go", "|| l.phase == handingOver", ""},
		},
	},
})
