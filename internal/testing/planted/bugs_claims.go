package main

// These bugs let two gateways serve one connection. The simulator has no supervisor.
var _ = area([]bug{
	{
		name: "every-claim-is-granted", test: "cli/handover.TestOnlyOneClaimOfAConnectionSucceeds",
		odds:  unseen,
		edits: []edit{{"cli/handover/store.go", "granted = s.stores.drop(m.Claim.Name)", "granted = s.stores.drop(m.Claim.Name) || true"}},
	},
})
