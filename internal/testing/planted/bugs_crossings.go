package main

// These bugs each break one of a gateway's or a stream's rules for transactions across partitions.
var _ = area([]bug{
	{
		name: "command-passes-a-crossing", test: "front/gateway.TestCrossingsKeepTheirPlaceInAPipelineThroughAFault",
		family: "transactions", symptom: "P6 pipeline",
		edits: []edit{{"front/gateway/crossing.go", "case x.account != c.account || !inTheWay(x):", "case x.account != c.account || !inTheWay(x) || !x.inDoubt:"}},
	},
	{
		name: "crossing-passes-a-command", family: "transactions", symptom: "P6 pipeline",
		edits: []edit{{"front/gateway/crossing.go", "r.queue != nil && s.has(r.queue.partition))", "false)"}},
	},
	{
		name: "command-passes-a-crossing-in-doubt", test: "front/gateway.TestACrossingInDoubtDoesNotLandAfterLaterCommands",
		family: "transactions", symptom: "P8 doubt",
		edits: []edit{{"front/gateway/crossing.go", "x.request, x.inDoubt = nil, r.writes()", "x.request = nil"}},
	},
	{
		name: "crossing-passes-a-write-in-doubt", test: "front/gateway.TestACrossingDoesNotPassAWriteInDoubt",
		family: "transactions", symptom: "P8 doubt", odds: rare,
		edits: []edit{{"front/gateway/crossing.go", "if c.doubtsOn(&s) {", "if false {"}},
	},
	{
		name: "crossing-keeps-only-its-first-watch", test: "front/gateway.TestAWatchInAnyPartitionGuardsATransaction",
		family: "transactions", symptom: "P10 serial|P6 linearizable",
		edits: []edit{{"front/gateway/crossing.go", "range r.watches {", "range r.watches[:min(1, len(r.watches))] {"}},
	},
	{
		name: "receipt-hides-a-new-home", test: "front/gateway.TestATransactionThatIsSentAgainWhileItChoosesItsHomeGetsItsReply",
		family: "transactions", symptom: "with a large value", odds: rare,
		edits: []edit{{"front/across/home.go", "if len(reply) > 0 && reply[0] == rehomeMark {", "if _, mailed := t.gate().Receipt(); !mailed && len(reply) > 0 && reply[0] == rehomeMark {"}},
	},
	{
		name: "stream-misnames-a-lenders-part", family: "transactions", symptom: "P10 parts",
		edits: []edit{{"front/feed/parts.go", "ended.Attempt.ID, ended.Changed", "uint64(ended.Commit), ended.Changed"}},
	},
})
