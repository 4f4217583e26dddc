package main

// These bugs let a voter that has forgotten its votes, or is leaving, help to a majority.
var _ = area([]bug{
	{
		name: "restarted-voter-votes-at-once", family: "votes", test: "control/consensus.TestRestartedVoterDoesNotAcknowledgeADeposedLeader",
		symptom: "raft:",
		edits:   []edit{{"control/consensus/group.go", "g.abstaining = true", "g.abstaining = false"}},
	},
	{
		name: "no-floor", family: "votes", test: "control/consensus.TestRestartedVoterSupportsNoLogBehindTheBestReported",
		symptom: "raft:",
		edits:   []edit{{"control/consensus/rejoin.go", "g.floor = s.Last", ""}},
	},
	{
		name: "leaving-voter-counts", family: "membership", test: "control/consensus.TestLeavingVoterCompletesNoMajority",
		symptom: "raft:",
		edits:   []edit{{"control/consensus/group.go", "if g.asksLeaver(m) {", "if false {"}},
	},
	{
		name: "former-voters-not-asked", family: "membership", test: "control/consensus.TestRestartedVoterAsksTheFormerVotersUntilTheNextMapIsCommitted",
		symptom: "raft:", odds: rare,
		edits: []edit{{"control/consensus/voters.go", "return without(v.IDs, v.Added)", "return v.IDs"}},
	},
	{
		name: "restarted-voters-spare-each-other-a-report", test: "testing/simulation.TestOldDisksOfTwoVotersWhoseThirdIsExcused", odds: unseen,
		edits: []edit{{"control/consensus/excused.go", "s != nil && s.Sound", "s != nil"}},
	},
	{
		name: "restarted-voter-votes-twice", family: "votes", test: "control/consensus.TestRestartedVoterDoesNotVoteTwiceInATerm",
		odds:  unseen,
		edits: []edit{{"control/consensus/rejoin.go", "g.spent = max(g.moveTo, term), term", "g.spent = g.moveTo, 0"}},
	},
})
