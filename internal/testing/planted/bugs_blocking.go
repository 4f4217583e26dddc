package main

// These bugs each break a rule of blocking pops.
var _ = area([]bug{
	{
		name: "waiters-outlive-their-node", test: "front/gateway.TestWaitersKeepTheirElementsAndOrderThroughAFault",
		family: "gateway", symptom: "P8 prompt", odds: rare,
		edits: []edit{prepend("front/gateway/queue/waiters.go", "func (q *Queue) dismissWaiters() {", "if true { return }")},
	},
	{
		name: "push-calls-no-waiter", test: "front/gateway.TestEachBlockingPopWaitsForItsElement",
		family: "gateway", symptom: "P8 prompt",
		edits: []edit{{"replica/partition/commit.go", "c.wakes = l.waiters.Call(r, c.keys.Store, c.wakes)", ""}},
	},
	{
		name: "late-pop-is-called-a-timeout", test: "front/gateway.TestAPopThatOutlastsItsTimeoutStillGivesItsElement",
		family: "gateway", symptom: wrongEffect,
		edits: []edit{{"front/gateway/client/blocking.go", "!once.TookNothing(reply) {", "!once.TookNothing(reply) && (p.client.worker.Now < p.until || reply[0] == '-') {"}},
	},
	{
		name: "pop-starts-on-a-broken-trail", test: "front/gateway.TestAPopsNumberIsOnTheTrailBeforeItRuns", odds: unseen,
		edits: []edit{{"front/gateway/client/trailing_pops.go", "\t\tc.task.RunBy(due)\n\t\treturn waits\n", ""}},
	},
	{
		name: "trail-forgets-its-refusals", test: "front/gateway.TestAPopOutlivesACrashWhileItsPipelineIsRefused", odds: unseen,
		edits: []edit{{"front/gateway/client/cutoff.go", "\tc.trailing.skipped++\n", ""}},
	},
	{
		name: "push-counts-as-a-reply", test: "front/gateway.TestASubscribersPopOutlivesACrash", odds: unseen,
		edits: []edit{{"front/trail/pushes.go", "r.Written -= sent", "r.Written -= 0"}},
	},
	{
		name: "trail-forgets-a-receipt", test: "front/gateway.TestAPopThatPublishesOutlivesACrashAfterItsReceipt", odds: unseen,
		edits: []edit{{"front/gateway/client/publisher.go", "\tc.logMailed(q, r, receipt, reply)\n", ""}},
	},
	{
		name: "successor-passes-a-write-in-doubt", test: "front/gateway.TestAPopBehindAWriteInDoubtOutlivesACrash", odds: unseen,
		edits: []edit{{"front/gateway/client/dispatch.go", "case c.gone, c.trailing.ends:", "case c.gone:"}},
	},
	{
		name: "inherited-element-is-not-owed", test: "front/gateway.TestAPipelineGetsTheSameRepliesWhereverItsGatewaysCrash", odds: unseen,
		edits: []edit{{"front/gateway/client/trailing.go", "\t\tc.oweAgain(reply)\n", ""}},
	},
	{
		name: "trail-breaks-behind-a-pop", test: "front/gateway.TestAPopsNumberIsOnTheTrailBeforeItRuns", odds: unseen,
		edits: []edit{{"front/gateway/client/trailing_pops.go", "c.pops+c.elementBytes > 0", "c.elementBytes > 0"}},
	},
	{
		name: "blocked-read-restarts-from-the-end", test: "front/gateway.TestABlockedStreamReadMissesNoEntryAtACrash", odds: unseen,
		edits: []edit{{"front/gateway/client/trailing_pops.go", "c.trailing.trail; p.unresolved {", "c.trailing.trail; false {"}},
	},
	{
		name: "refusals-end-inside-a-transaction", test: "front/gateway.TestRefusalsLastToTheEndOfATransaction", odds: unseen,
		edits: []edit{{"front/gateway/client/cutoff.go", " && !c.multi.Open()", ""}},
	},
})
