package main

// These bugs show only between the processes of a handover, which the simulator lacks.
var _ = area([]bug{
	{
		name: "every-claim-is-granted", test: "cli/handover.TestOnlyOneClaimOfAConnectionSucceeds",
		odds:  unseen,
		edits: []edit{{"cli/handover/store.go", "granted = s.stores.drop(m.Claim.Name)", "granted = s.stores.drop(m.Claim.Name) || true"}},
	},
	{
		name: "read-ignores-a-relatives-subscription", test: "front/gateway.TestAReadFollowsASubscriptionThatHasGoneToASuccessor",
		odds:  unseen,
		edits: []edit{{"front/gateway/client/relatives.go", "return id != c.state.ID", "return id == 0"}},
	},
})
