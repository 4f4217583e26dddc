package main

// These bugs each break one of the rules that databases above 0 add.
var _ = area([]bug{
	{
		name: "reads-wait-only-for-a-writes-first-slot", test: "testing/simulation.TestAReadWaitsForAWriteThatBeganInAnotherSlot",
		family: "databases", symptom: "P6|P1|P2", odds: rare,
		edits: []edit{{"replica/partition/txn.go", "slot == AnySlot || r.Wide", "slot == AnySlot"}},
	},
	{
		name: "gateway-sends-scripts-to-database-0", test: "front/gateway.TestADatabaseHasNoSlotRule",
		family: "databases", symptom: "P[1-8]|reply",
		edits: []edit{{"front/gateway/client/dispatch.go", "spec.Slot(c.state.Database(), args)", "spec.Slot(map[bool]int{true: c.state.Database()}[spec.Scope != command.Script], args)"}},
	},
	{
		name: "database-restarts-from-empty-copies", test: "control/controller.TestEmptyCopiesRestartOnlyADatabaseThatHasNeverServed",
		family: "databases", odds: unseen,
		edits: []edit{{"cluster/partmap/database.go", "return m.Database(database).Served", "return false"}},
	},
	{
		name: "short-way-misses-a-select", test: "front/gateway.TestTheShortWayFollowsASelectInItsPipeline",
		odds:  unseen,
		edits: []edit{{"front/session/plain.go", "partmap.DatabaseOfSlot(r.slot) != database", "partmap.DatabaseOfSlot(r.slot) < 0*database"}},
	},
})
