package main

const cachesYield = "front/gateway.TestANodeEvictsFromCachesBeforeItRefusesOtherWrites"

// No family has a database that evicts.
var _ = area([]bug{
	{
		name: "replica-keeps-evicted-keys", test: "front/gateway.TestACacheStaysAtItsLimitThroughAFailover", odds: unseen,
		edits: []edit{{"storage/store/apply.go", "record.Expire, record.Evict:", "record.Expire:"}},
	},
	{
		name: "cache-ignores-its-replicas-room", test: cachesYield, odds: unseen,
		edits: []edit{{"replica/partition/eviction.go", "room != 0 {", "room != 0 && false {"}},
	},
})
