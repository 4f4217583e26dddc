package main

// These bugs let a forced recovery erase writes, or leave those that it gave up serving.
var _ = area([]bug{
	{
		name: "recovers-before-the-permits-end", test: "control/controller.TestARecoveryOutwaitsThePermitsOfThoseThatMissedItsFence",
		family: "recovery", symptom: "P4",
		edits: []edit{{"control/controller/fence.go", ">= timing.Outwait(timing.PermitTime)", ">= timing.Outwait(0)"}},
	},
	{
		name: "a-minority-grants-a-permit", test: "control/agent.TestAPermitTakesHalfTheVotersOrAConfirmation",
		family: "recovery", symptom: "P4",
		edits: []edit{{"control/agent/words.go", "(len(voters) + 1) / 2", "max(len(voters)/2, 1)"}},
	},
	{
		name: "a-restarted-voter-starts-a-permit", test: "testing/simulation.TestAVoterThatForgetsARecoveryRevivesNoSet",
		odds:  unseen,
		edits: []edit{{"control/agent/words.go", "a.confirmedAt) < timing.PermitTime", "a.confirmedAt) < 100*timing.PermitTime"}},
	},
	{
		name: "a-replica-needs-no-permit", test: "testing/simulation.TestAnActiveWhoseClockStoodStillThroughARecoverySavesNothing",
		odds:  unseen,
		edits: []edit{{"replica/partition/inlet.go", "Permit().Covers(now)", "Permit().Covers(0)"}},
	},
	{
		name: "refills-an-orphan", test: "testing/simulation.TestASetThatIsCutOffHasStoppedBeforeItsSuccessorServes",
		family: "recovery", symptom: "to set aside",
		edits: []edit{{"replica/upkeep/vetting.go", "|| kept >= l.Last.Seq {", "|| kept <= l.Last.Seq {"}},
	},
})
