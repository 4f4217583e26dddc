package main

// wrongEffect is how the checker may word a write that was lost, repeated or given another's reply.
const wrongEffect = "P8 once|P6 linearizable|P1 streamed"

// These bugs each break one of the rules by which a gateway sends a write again. The first six are the node's.
var _ = area([]bug{
	// 1. The partition gives out ids, each of them once.
	{
		name: "one-id-for-all", test: "testing/simulation.TestGatewaysShareNoID",
		family: "gateway", symptom: wrongEffect,
		edits: []edit{
			{"replica/partition/once.go", "record.RequestID(random>>1|1)", "record.RequestID(1)"},
			{"replica/partition/once.go", "for c.tables.IDs.Next(id) != 0 {", "for false {"},
		},
	},
	// 2. A number that is known gets its first reply.
	{
		name: "known-number-runs-again", test: "testing/simulation.TestWritesWhoseAnswersAreLostGetTheirFirstReplies",
		family: "gateway", symptom: "P8 once",
		edits: []edit{{"replica/partition/once.go", "case turn == Repeated:", "case turn == Repeated:\nif stored.Text != \"\" { return Runs, \"\" }"}},
	},
	// 3. Every outcome is logged.
	{
		name: "only-changes-are-logged", test: "replica/partition.TestAWriteThatChangedNothingOrWasSkippedUsesItsNumber",
		family: "gateway", symptom: "P8 answered",
		edits: []edit{{"replica/partition/commit.go", "case t.draft.logs:", "case t.draft.changes > 0:"}},
	},
	// 4. The table follows the keys.
	{
		name: "table-is-not-cut", test: "replica/partition.TestTheTableIsCutWithTheKeys",
		family: "gateway", symptom: wrongEffect + "|P8 answered|copies:",
		edits: []edit{{"replica/tables/tables.go", "t.IDs.cut(keep)", ""}},
	},
	// 5. Only the floor drops a reply.
	{
		name: "replies-dropped-above-the-floor", test: "replica/partition.TestTheTableGoesThroughSnapshotsRefillsAndRestarts",
		family: "gateway", symptom: "P8 answered|P5 progress", odds: rare,
		edits: []edit{{"replica/tables/ids.go", "q.first+uint64(n) < floor && ", ""}},
	},
	// 6. An id is gone only by a saved log and a lease.
	{
		name: "gone-without-a-lease", test: "replica/partition.TestGoneWaitsForALease", odds: unseen,
		edits: []edit{{"replica/partition/once.go", "*g = c.readGate(c.log.Last.Index)", "*g = Gate{copy: c, saved: true}"}},
	},
	// 7. A queue takes only the answer to its head's last sending.
	{
		name: "old-answers-are-taken", test: "testing/simulation.TestAReadBehindARefusedWriteIsSentAgain",
		family: "gateway", symptom: wrongEffect,
		edits: []edit{
			{"front/gateway/queue/queue.go", " || a.Tag < r.Tag:", ":"},
			{"front/gateway/queue/queue.go", "for ; r != nil && r.Tag == a.Tag;", "for a.Tag = r.Tag; r != nil && r.Tag == a.Tag;"},
		},
	},
	// 8. A write waits for its connection's reads.
	{
		name: "write-passes-reads", test: "testing/simulation.TestAReadThatIsSentAgainSeesNoLaterWrite",
		family: "gateway", symptom: "P6 pipeline",
		edits: []edit{
			prepend("front/gateway/client/order.go", "func (c *client) awaitsReads(q *queue.Queue) bool {", "if true { return false }"),
			{"front/gateway/client/audit.go", "c.checkGuess()", "_ = c"}, // which would end the run before a client saw it
		},
	},
	{
		name: "numbered-read-passes-reads", test: "testing/simulation.TestAReadThatIsSentAgainSeesNoMoreThanTheReadBehindIt",
		family: "gateway", symptom: "P6 pipeline", odds: rare,
		edits: []edit{{"front/gateway/client/order.go", " && c.readAhead(q) == nil", ""}},
	},
	// 9. A write that times out is in doubt, and uses up its number.
	{
		name: "doubt-called-unavailable", test: "testing/simulation.TestAWriteThatRanIsNeverCalledUnavailable",
		family: "gateway", symptom: "P7 refused",
		edits: []edit{{"front/gateway/client/replies.go", "text = errtext.Unknown", "text = errtext.Unavailable"}},
	},
	{
		name: "write-in-doubt-is-dropped", test: "testing/simulation.TestAWriteInDoubtDoesNotLandAfterLaterCommands",
		family: "gateway", symptom: "P8 doubt", odds: rare,
		edits: []edit{prepend("front/gateway/queue/queue.go", "func (q *Queue) Withdraw(r *Request) (inDoubt bool) {",
			"if r.Number != 0 && q.Floor+1 == q.nextNumber { q.remove(r); q.ID, q.Floor = 0, q.nextNumber; q.wakeBy(q.Account.Now); return true }")},
	},
	// 10. A read shares only a request that has yet to leave, and passes none of its own client's.
	{
		name: "read-shares-one-that-has-left", test: "front/gateway.TestAReadSharesNoRequestThatHasLeft",
		family: "gateway", symptom: "P6 linearizable",
		edits: []edit{{"front/gateway/link/link.go", "l.Writes++", ""}},
	},
	{
		name: "shared-read-passes-its-own", test: "front/gateway.TestASharedReadPassesNoRequestOfItsOwnClient",
		family: "gateway", symptom: "P6 pipeline|P6 linearizable",
		edits: []edit{prepend("front/gateway/queue/share.go", "func (q *Queue) mayJoin(twin *Request, c Client, last *Request) bool {", "if true { return true }")},
	},
	// A write follows its partition, and so is not left in doubt by a short outage.
	{
		name:   "write-stays-with-the-old-active",
		family: "gateway", symptom: "P8 cause",
		edits: []edit{prepend("front/gateway/queue/account.go", "func (q *Queue) move(to *link.Link) {", "if q.nextNumber > q.Floor { return }")},
	},
})
