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
			{"front/tagged/answers.go", "ln.unstamped = append(ln.unstamped, a)", "a.gate.SkipRollCall()"},
			{"replica/partition/skip_roll_call.go", "", "package partition\n\nfunc (g *Gate) SkipRollCall() { g.readBy = 0 }\n"},
		},
	},
	{
		name: "link-reads-an-unsaved-write", test: "testing/simulation.TestALinkShowsAWriteOnlyOnceEveryCopyHasSyncedIt",
		family: "pipelines", symptom: "P6 linearizable",
		edits: []edit{
			{"front/tagged/answers.go", "ln.unstamped = append(ln.unstamped, a)", "a.gate.SkipSave()\nln.unstamped = append(ln.unstamped, a)"},
			{"replica/partition/skip_save.go", "", "package partition\n\nfunc (g *Gate) SkipSave() { g.saved = g.saved || !g.wrote }\n"},
		},
	},
	{
		name: "link-answers-out-of-order", test: "testing/simulation.TestALinksAnswersKeepTheirOrderWhateverTheyWaitFor",
		family: "pipelines", symptom: "a node answers a partition's requests in order",
		edits: []edit{{"front/tagged/answers.go", "tr.last.next = a", "if !a.write && !tr.first.write {\na.next, tr.first = tr.first, a\nreturn\n}\ntr.last.next = a"}},
	},
})
