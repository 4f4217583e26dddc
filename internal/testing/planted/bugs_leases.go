package main

// These bugs let an active answer after its epoch has ended.
var _ = area([]bug{
	{
		name: "no-lease-check-on-reads", test: "replica/partition.TestActivePausedPastItsLeaseAnswersNothing",
		symptom: "P6",
		edits:   []edit{{"replica/partition/gate.go", "c.tenure, host.Never", "c.tenure, 0"}},
	},
	{
		name: "earlier-packet-answers-a-roll-call", test: "replica/partition.TestAnAnswerToAnEarlierPacketConfirmsNoRead",
		odds:  unseen,
		edits: []edit{{"replica/partition/outlet.go", "calls += f.calls", "calls = len(o.calls) + 0*f.calls"}},
	},
	{
		name: "roll-call-skips-a-proposed-copy", test: "replica/partition.TestAReadNeedsTheAnswerOfACopyThatHasBeenProposed",
		odds:  unseen,
		edits: []edit{{"replica/partition/rollcall.go", "len(l.route)-1 == len(l.required)", "(len(l.route) > 1 || len(l.required) == 0)"}},
	},
	{
		name: "no-lease-wait", test: "replica/partition.TestNewActiveOutwaitsTheLeaseThatItGranted",
		family: "leases", symptom: "P6",
		edits: []edit{{"replica/partition/lead.go", " || t.Now < c.grantedUntil", ""}},
	},
	{
		name: "admits-while-outwaiting", test: "replica/partition.TestNoCopyIsAdmittedWhileLeasesAreOutwaited",
		odds:  unseen,
		edits: []edit{{"replica/partition/tick.go", "l.proposal == nil && l.outwaited", "l.proposal == nil && l.phase != preparing"}},
	},
	{
		name: "resumes-without-its-tail", test: "replica/partition.TestANewActiveRunsCommandsOnItsWholeLog",
		odds:  unseen,
		edits: []edit{{"replica/partition/lead.go", " && c.applyTail()", " && c.keys.Store != nil"}},
	},
	{
		name: "reads-pass-the-branch-record", test: "replica/partition.TestAnActiveThatStaysRunsCommandsBeforeItsEpochOpens",
		odds:  unseen,
		edits: []edit{{"replica/partition/gate.go", "index = max(index, l.branch.Index)", ""}},
	},
	{
		name: "restart-forgets-leases", test: "replica/partition.TestRestartedCopyOutwaitsLeasesOfItsEarlierBoot",
		odds:  unseen,
		edits: []edit{{"replica/partition/copy.go", "boot.Add(timing.Outwait(MaxLease))", "0 * boot.Add(timing.Outwait(MaxLease))"}},
	},
	{
		name: "no-drift-margin", test: "replica/partition.TestLeaseOfASlowClockIsOutwaited",
		symptom: "P6", odds: rare,
		edits: []edit{{"cluster/timing/permit.go", " + lease/16", ""}},
	},
	{
		name: "lease-outlasts-a-restart", test: "replica/partition.TestLeaseIsNoLongerThanARestartWouldOutwait",
		odds:  unseen,
		edits: []edit{{"replica/partition/inlet.go", "lease > MaxLease", "false"}},
	},
	{
		name: "restart-outwaits-the-shortest-lease", test: "replica/partition.TestALongerLeaseIsOutwaitedForLonger",
		odds:  unseen,
		edits: []edit{{"replica/partition/copy.go", "Outwait(MaxLease)", "Outwait(env.Lease)"}},
	},
	{
		name: "short-lease-ends-a-long-promise", test: "replica/partition.TestAShortLeaseDoesNotCutALongOneShort",
		odds:  unseen,
		edits: []edit{{"replica/partition/inlet.go", "max(in.promise.Load(), ", "max(0, "}},
	},
	{
		name: "lease-counts-from-its-answer", test: "replica/partition.TestALeaseCountsFromWhenItWasAskedFor",
		odds:  unseen,
		edits: []edit{{"replica/partition/outlet.go", "f.sentAt.Add(f.lease))", "now.Add(f.lease))"}},
	},
	{
		name: "link-lease-covers-the-sealed", test: "replica/partition.TestALinksLaterLeasesDoNotCountForACopyThatHasSealed",
		symptom: "P1|P6",
		edits:   []edit{{"replica/partition/follower.go", "c.silence(f, left, now)", ""}},
	},
	{
		name: "any-members-lease-will-do", test: "replica/partition.TestReadAwaitingALeaseIsWokenByItsRenewal",
		odds:  unseen,
		edits: []edit{{"replica/partition/lease.go", "until = min(until, f.leaseUntil())", "until = max(until%host.Never, f.leaseUntil())"}},
	},
	{
		name: "closed-link-ends-the-wait", test: "replica/partition.TestAClosedConnectionEndsNoWait",
		odds:  unseen,
		edits: []edit{{"replica/partition/inlet.go", "	for _, c := range copies.All() {", "	in.promise.Store(0)\n	for _, c := range copies.All() {"}},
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
			{"replica/partition/roles.go", "c.lead.phase == serving &&", "(c.lead.phase == serving || c.lead.phase == handingOver) &&"},
			{"replica/partition/txn.go", "|| t.lead.phase == handingOver", ""},
		},
	},
})
