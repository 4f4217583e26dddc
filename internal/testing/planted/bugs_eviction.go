package main

const cachesYield = "front/gateway.TestANodeEvictsFromCachesBeforeItRefusesOtherWrites"

var _ = area([]bug{
	{
		name: "database-0-evicts", family: "caches", symptom: `P[16] (streamed|linearizable)`,
		edits: []edit{
			{"replica/partition/tick.go", "if t.Map.DatabaseOf(c.id) != 0 {", "if true {"},
			{"replica/partition/eviction.go", "t.Map.Database(t.Map.DatabaseOf(c.id)).Evicts", "t.Map.Database(max(1, t.Map.DatabaseOf(c.id))).Evicts"},
		},
	},
	{
		name: "replica-keeps-evicted-keys", test: "front/gateway.TestACacheStaysAtItsLimitThroughAFailover", odds: unseen,
		edits: []edit{{"storage/store/apply.go", "record.Expire, record.Evict:", "record.Expire:"}},
	},
	{
		name: "cache-ignores-its-replicas-room", test: cachesYield, odds: unseen,
		edits: []edit{{"replica/partition/eviction.go", "room != 0 {", "room != 0 && false {"}},
	},
})
