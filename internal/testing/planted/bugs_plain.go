package main

// A gateway's short way must leave whatever is unusual to the general way.
var _ = area([]bug{
	{
		name: "short-way-skips-a-writes-wait", test: "testing/simulation.TestAGatewaysShortWayDoesJustWhatItsGeneralWayDoes",
		odds:  unseen,
		edits: []edit{{"front/gateway/client/plain.go", "w.Hall.Scripts), c.awaitsReads(q):", "w.Hall.Scripts):"}},
	},
	{
		name: "short-way-pops-without-a-trail", test: "front/gateway.TestAPopsNumberIsOnTheTrailBeforeItRuns",
		odds:  unseen,
		edits: []edit{{"front/gateway/client/plain.go", "w.Config.Keeper != nil && spec.Pops(", "false && spec.Pops("}},
	},
})
