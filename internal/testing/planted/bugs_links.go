package main

// These bugs are on a node's side of a gateway's link. They leave direct clients alone, so only a check that reaches a
// link can catch them.
var _ = area([]bug{
	{
		name: "link-answers-a-write-before-its-gate", test: "testing/simulation.TestALinkShowsAWriteOnlyOnceEveryCopyHasSyncedIt",
		family: "pipelines", symptom: "P1 |P6 linearizable",
		edits: []edit{{"front/tagged/answers.go", "if !a.gated {", "if !a.gated || a.write {"}},
	},
	{
		name: "link-reads-with-no-roll-call", test: "testing/simulation.TestALinksReadWaitsForEveryReplicasAnswer",
		family: "pipelines", symptom: "P6 linearizable",
		edits: []edit{
			{"front/tagged/answers.go", "a.gate.Stamp(now)", "a.gate.SkipRollCall()"},
			{"replica/partition/skip_roll_call.go", "", "package partition\n\nfunc (g *Gate) SkipRollCall() { g.readBy = 0 }\n"},
		},
	},
	{
		name: "link-reads-an-unsaved-write", test: "testing/simulation.TestALinkShowsAWriteOnlyOnceEveryCopyHasSyncedIt",
		family: "pipelines", symptom: "P6 linearizable",
		edits: []edit{
			{"front/tagged/answers.go", "a.gate.Stamp(now)", "a.gate.SkipSave()\na.gate.Stamp(now)"},
			{"replica/partition/skip_save.go", "", "package partition\n\nfunc (g *Gate) SkipSave() { g.saved = g.saved || !g.wrote }\n"},
		},
	},
	{
		name: "link-answers-out-of-order", test: "testing/simulation.TestALinksAnswersKeepTheirOrderWhateverTheyWaitFor",
		family: "pipelines", symptom: "a node answers a partition's requests in order",
		edits: []edit{{"front/tagged/answers.go", "tr.last.next = a", "if !a.write && !tr.first.write {\ntr.pushFront(a)\nreturn spare\n}\ntr.last.next = a"}},
	},
	{
		name: "sheaf-answers-a-write-before-its-gate", test: "testing/simulation.TestALinkShowsAWriteOnlyOnceEveryCopyHasSyncedIt",
		family: "pipelines", symptom: "P1 |P6 linearizable",
		edits: []edit{{"replica/partition/shared_gate.go", "if a.unsaved != nil {", "if a.unsaved != nil && !a.wrote {"}},
	},
	{
		name: "sheaf-reads-an-unsaved-write", test: "testing/simulation.TestALinkShowsAWriteOnlyOnceEveryCopyHasSyncedIt",
		family: "pipelines", symptom: "P6 linearizable",
		edits: []edit{{"replica/partition/shared_gate.go", "g.await(a.unsaved)", "if a.wrote { g.await(a.unsaved) }"}},
	},
	{
		name: "sheaf-reads-with-no-roll-call", test: "testing/simulation.TestALinksReadWaitsForEveryReplicasAnswer",
		family: "pipelines", symptom: "P6 linearizable",
		edits: []edit{{"replica/partition/shared_gate.go", "g.await(a.call)", ""}},
	},
	{
		name: "sheaf-outlives-a-seal", test: "replica/partition.TestASharedGateBreaksIfAReplicaHasLeft",
		family: "pipelines", symptom: "P1 |P6 linearizable", odds: rare,
		edits: []edit{{"replica/partition/lead.go", "c.env.calm.count.Add(1)", ""}},
	},
	{
		name: "sheaf-outlives-its-lease", test: "replica/partition.TestASharedGateBreaksIfALeaseRunsOutBeforeItsStamp",
		odds:  unseen,
		edits: []edit{{"replica/partition/shared_gate.go", "if now < g.leaseUntil {", "if true {"}},
	},
	{
		name: "reads-pass-an-earlier-turns-sheaf", test: "testing/simulation.TestALinksAnswersKeepTheirOrderWhateverTheyWaitFor",
		family: "pipelines", symptom: "a node answers a partition's requests in order|a track's last sheaf is given last",
		edits: []edit{{"front/tagged/sheaves.go", "at = max(at, awaitsOldSync)", ""}},
	},
	{
		name: "glance-at-an-unsaved-write", test: "testing/simulation.TestALinkShowsAWriteOnlyOnceEveryCopyHasSyncedIt",
		family: "pipelines", symptom: "P6 linearizable",
		edits: []edit{{"replica/partition/plain.go", "a.unsaved = m.Frame", ""}},
	},
	{
		name: "glance-with-no-roll-call", test: "testing/simulation.TestALinksReadWaitsForEveryReplicasAnswer",
		family: "pipelines", symptom: "P6 linearizable", odds: rare,
		edits: []edit{{"replica/partition/plain.go", "&route[0], c.callRoll(route, lane)", "&route[0], nil"}},
	},
	{
		name: "glance-at-a-due-key", test: "front/gateway.TestAGlanceShowsNothingThatIsDue",
		odds:  unseen,
		edits: []edit{{"storage/store/glance.go", "!isDue(v.deadline, nowMs) && ", ""}},
	},
	{
		name: "plain-for-ever", test: "replica/partition.TestACopyIsPlainOnlyWhileNothingRareGoesOn",
		family: "pipelines", symptom: "a copy that counts as plain is so|nil pointer",
		edits: []edit{{"replica/partition/copy.go", "c.plain.is = false", ""}},
	},
	{
		name: "short-way-ignores-limits", test: "front/gateway.TestTheShortWayKeepsALinkWithinItsRightsAndItsPartition",
		odds:  unseen,
		edits: []edit{{"front/tagged/plain.go", `if client.Readmit(r.spec, words) != "" {`, "if false {"}},
	},
})
