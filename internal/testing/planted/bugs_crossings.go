package main

// These bugs each break one of a gateway's or a stream's rules for transactions across partitions.
var _ = area([]bug{
	{
		name: "command-passes-a-crossing", test: "front/gateway.TestCrossingsKeepTheirPlaceInAPipelineThroughAFault",
		family: "transactions", symptom: "P6 pipeline",
		edits: []edit{{"front/gateway/client/crossing.go", "case x.Account != c.account || !inTheWay(x):", "case x.Account != c.account || !inTheWay(x) || !x.InDoubt:"}},
	},
	{
		name: "crossing-passes-a-command", family: "transactions", symptom: "P6 pipeline",
		edits: []edit{{"front/gateway/client/crossing.go", "r.Queue != nil && s.Has(r.Queue.Partition))", "false)"}},
	},
	{
		name: "command-passes-a-crossing-in-doubt", test: "front/gateway.TestACrossingInDoubtDoesNotLandAfterLaterCommands",
		family: "transactions", symptom: "P8 doubt", odds: rare,
		edits: []edit{{"front/gateway/queue/crossing.go", "x.Request, x.InDoubt = nil, r.Writes()", "x.Request = nil"}},
	},
	{
		name: "crossing-passes-a-write-in-doubt", test: "front/gateway.TestACrossingDoesNotPassAWriteInDoubt",
		family: "transactions", symptom: "P8 doubt", odds: rare,
		edits: []edit{{"front/gateway/client/crossing.go", "if c.doubtsOn(&s) {", "if false {"}},
	},
	{
		name: "crossing-keeps-only-its-first-watch", test: "front/gateway.TestAWatchInAnyPartitionGuardsATransaction",
		family: "transactions", symptom: "P10 serial|P6 linearizable",
		edits: []edit{{"front/gateway/client/crossing.go", "range r.Watches {", "range r.Watches[:min(1, len(r.Watches))] {"}},
	},
	{
		name: "receipt-hides-a-new-home", test: "front/gateway.TestATransactionThatIsSentAgainWhileItChoosesItsHomeGetsItsReply",
		family: "transactions", symptom: "with a large value", odds: rare,
		edits: []edit{{"front/across/home.go", "if len(reply) > 0 && reply[0] == rehomeMark {", "if _, mailed := t.gate().Receipt(); !mailed && len(reply) > 0 && reply[0] == rehomeMark {"}},
	},
	{
		name: "bare-write-runs-in-parts", test: "front/gateway.TestABareWriteIsAtomic", family: "transactions", symptom: "P10 serial|P10 whole",
		edits: []edit{{"front/gateway/client/spread.go", "return st.spreads() && !c.multi.Open()", "return st.spreads() && !st.spec.Write && !c.multi.Open()"}},
	},
	{
		name: "bundle-forgets-its-members-partitions", family: "transactions", symptom: "P6 pipeline|P6 linearizable",
		edits: []edit{{"front/gateway/client/bundle.go", "b.crossing.Merge(&s)", ""}},
	},
	{
		name: "bundle-member-passes-a-command", test: "front/gateway.TestAMemberOfABundlePassesNoEarlierCommand",
		family: "transactions", symptom: "P6 pipeline|P6 linearizable", odds: rare,
		edits: []edit{{"front/gateway/client/crossing.go", "crosses := st.joins || c.crosses(st)", "crosses := !st.joins && c.crosses(st)"}},
	},
	{
		name: "stream-misnames-a-lenders-part", family: "transactions", symptom: "P10 parts",
		edits: []edit{{"front/feed/parts.go", "ended.Attempt.ID, ended.Changed", "uint64(ended.Commit), ended.Changed"}},
	},
})
