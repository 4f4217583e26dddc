package main

// These bugs each break one of the rules by which nodes keep a transaction across partitions whole.
var _ = area([]bug{
	// A command waits for a key that is on loan.
	{
		name: "lent-key-is-not-locked", test: "front/gateway.TestCommandsWaitOnlyForTheKeysThatAreLent",
		family: "transactions", symptom: "P10|P6|P2|P1 streamed",
		edits: []edit{
			{"storage/store/loans.go", "if loan == 0 || tx.replaying {", "if loan >= 0 {"},
			// A waiter that still saw the loan would begin again for ever, since nothing makes it wait.
			{"replica/waits/queues.go", "w.Remote || string(w.want(i)) == timeline.WantNew", "i < 0"},
		},
	},
	// So it does for one that is only watched.
	{
		name: "watched-key-is-not-locked", test: "front/gateway.TestAKeyThatIsOnlyReadOrWatchedIsLockedToo",
		family: "transactions", symptom: "P10|P6", odds: unseen,
		edits: []edit{{"front/across/lender.go", "Keys: l.locked()}", "Keys: l.keys}"}},
	},
	// A lender checks the watches of its keys.
	{
		name: "lender-ignores-watches", test: "front/gateway.TestAWatchInAnyPartitionGuardsATransaction",
		family: "transactions", symptom: "P10|P6",
		edits: []edit{{"front/across/lender.go", "case !unchanged(t, l.watches):", "case false:"}},
	},
	// A key on loan does not expire.
	{
		name: "lent-key-expires", test: "front/gateway.TestALentKeyExpiresOnlyAfterItsLoan",
		family: "transactions", symptom: "P10|P6|P5|P8", odds: unseen,
		edits: []edit{{"replica/partition/txn.go", "t.Tx.Held, t.loanWait = c.lead.desk.Held(), r.LoanWait", "if t.loanWait = r.LoanWait; slot != AnySlot {\nt.Tx.Held = c.lead.desk.Held()\n}"}},
	},
	// A flush waits for the loans that it finds.
	{
		name: "flush-passes-a-loan", test: "front/gateway.TestAFlushAndAPopWaitForALoan",
		family: "sweeps", symptom: "P10|P6|P2 replay|P1 streamed",
		edits: []edit{{"storage/store/loans.go", "tx.met = tx.Held.Newest(^record.Index(0))", ""}},
	},
	// So it does in an empty partition.
	{
		name: "flush-passes-a-loan-of-new-keys", test: "front/gateway.TestAFlushOfAnEmptyPartitionWaitsForALoan",
		family: "sweeps", symptom: "P10 serial", odds: rare,
		edits: []edit{{"storage/store/tx.go", "if !tx.replaying {\n\t\ttx.meetAll()", "if !tx.replaying && s.Len() > 0 {\ntx.meetAll()"}},
	},
	// A scan shows a due key that is on loan.
	{
		name:   "scan-hides-a-lent-key",
		family: "sweeps", symptom: "P8 scan",
		edits: []edit{{"storage/store/scan.go", "case tx.isLent(v.entry.key()):", "case false:"}, {"front/command/scan.go", "if s.cursor != 0 || held == nil {", "if true {"}},
	},
	// A count waits for the loans that are open.
	{
		name: "count-passes-a-loan", test: "front/gateway.TestACountAndARandomKeyFollowTheLoansThatAreOpen",
		family: "sweeps", symptom: "P8 scan",
		edits: []edit{{"front/command/sweep.go", "store.Held { return held }", "store.Held { return nil }"}},
	},
	// A read across partitions confirms that its lenders' keys have not changed.
	{
		name: "read-is-not-confirmed", test: "front/gateway.TestRandomHistoriesOfTransactionsWithSweepsFlushesAndShortLives", odds: unseen,
		edits: []edit{{"front/across/reads.go", "l.grant.ruling = changed", ""}},
	},
	// So does a glimpse, which also heeds loans and gates.
	{
		name: "glimpse-is-not-rechecked", test: "front/gateway.TestAGlimpseSeesNoWriteWithoutAnEarlierOne", odds: unseen,
		edits: []edit{{"front/across/sighting.go", "if !t.Unchanged(watches[:at.keys]) || isUnusual(t.Tx) {", "if isUnusual(t.Tx) {"}},
	},
	{
		name: "glimpse-passes-a-loan", test: "front/gateway.TestAGlimpseGivesWayToALoan", odds: unseen,
		edits: []edit{{"front/across/sighting.go", "\treturn t\n", "t.Tx.Held = nil\nreturn t\n"}},
	},
	{
		name: "glimpse-passes-its-gates", test: "front/gateway.TestAGlimpseShowsNothingUnsaved", odds: unseen,
		edits: []edit{{"front/across/sighting.go", "for ; len(s.slots) > 0;", "for ; len(s.slots) < 0;"}},
	},
	// A scan waits for the loans that are open at its start.
	{
		name: "scan-passes-a-loan", test: "front/gateway.TestRandomHistoriesOfTransactionsWithSweepsFlushesAndShortLives",
		family: "sweeps", symptom: "P10 serial",
		edits: []edit{{"front/command/scan.go", "if s.cursor != 0 || held == nil {", "if true {"}},
	},
	// A loan is void only if its home has no debt for it.
	{
		name:   "committed-loan-is-void",
		family: "transactions", symptom: "P10|P6|P1 streamed",
		edits: []edit{{"replica/ledger/accounts.go", "return as.IsOpen(a) || as.newest(", "return as.IsOpen(a) || false && as.newest("}},
	},
	// Nor is it while its attempt may still commit.
	{
		name: "open-loan-is-void", test: "front/gateway.TestCommandsWaitOnlyForTheKeysThatAreLent",
		family: "transactions", symptom: "P10|P6|P1 streamed",
		edits: []edit{{"replica/ledger/accounts.go", "return as.IsOpen(a) || as.newest(", "return as.newest("}},
	},
	// A lender asks about a loan that may be an orphan.
	{
		name: "orphan-loan-stays", test: "front/gateway.TestALoanIsEndedWhenItsHomeForgetsTheAttempt",
		family: "transactions", symptom: "P5|P8",
		edits: []edit{{"front/across/clerk.go", "o.inquire(c, chores.Epoch, loan)", "_ = loan"}},
	},
	// A loan is reported, and a debt repaid, only once its record is saved.
	{
		name: "loan-told-before-it-is-saved", test: "front/gateway.TestAHomeCommitsOnlyOnceItsLoanIsSaved",
		family: "transactions", symptom: "P10|P6|P1 streamed",
		edits: []edit{{"front/across/lender.go", "if !s.awaitGate() {", "if false {"}},
	},
	{
		name:   "debt-repaid-before-it-is-saved",
		family: "transactions", symptom: "P10|P6|P1 streamed|P8 once",
		edits: []edit{{"front/across/home.go", "case !t.awaitGate():", "case false:"}, {"front/across/home.go", "if t.commit <= v.Saved() {", "if true {"}},
	},
	// A return has its share of the changes.
	{
		name: "return-drops-its-changes", test: "front/gateway.TestTransactionsScriptsAndCommandsCrossSlots",
		family: "transactions", symptom: "P10 whole",
		edits: []edit{{"front/across/sharing.go", "tx.Enact(k.changes)", "tx.Enact(nil)"}},
	},
	// A new active locks the keys of the loans in its log.
	{
		name: "new-active-forgets-locks", test: "front/gateway.TestALoanOutlivesItsLendersFailover",
		family: "transactions", symptom: "P10|P6|P1 streamed",
		edits: []edit{{"replica/ledger/desk.go", "d.lock(loan, now).doubt()", "loan.Keys = nil\nd.lock(loan, now).doubt()"}},
	},
	// A lender makes the changes that it is given. Only the rule of wholeness may count as catching this one.
	{
		name:   "lender-drops-some-shares",
		family: "transactions", symptom: "P10 whole",
		edits: []edit{{"front/across/lender.go", "if err := k.enact(t.Tx); err != nil {", "if k.Host.Random()%20 == 0 {\nk.changes = nil\n}\nif err := k.enact(t.Tx); err != nil {"}},
	},
	// A snapshot has the loans and debts.
	{
		name: "snapshot-forgets-the-ledger", test: "replica/tables.TestAnOpenLoanOutlivesASnapshot",
		family: "transactions", symptom: "P10|P6|P1 streamed", odds: rare,
		edits: []edit{{"replica/tables/tables.go", "b.Ledger = t.Book.At(b.Index)", ""}},
	},
	// A transaction that holds loans does not wait for an older one.
	{
		name: "transactions-never-yield", test: "front/gateway.TestTransactionsThatWantEachOthersKeysAllGetThrough",
		family: "transactions", symptom: "P5|P8", odds: unseen,
		edits: []edit{{"replica/ledger/locks.go", "return o.Exists() && o.age <= age", "return false"}},
	},
	// Commands that have waited go before new loans.
	{
		name: "loans-starve-commands", test: "front/gateway.TestCommandsAreNotStarvedByLoans",
		family: "transactions", symptom: "P5|P8", odds: unseen,
		edits: []edit{{"front/across/lender.go", "o = desk.Bar(now)", ""}},
	},
	// A script that may be long lets the young loans end first.
	{
		name: "long-script-passes-returns", test: "front/gateway.TestALongScriptLeavesNoTransactionInDoubt", odds: unseen,
		edits: []edit{{"front/exec/long.go", "case x.Crosses && !forScript:", "case true:"}},
	},
	// A script whose number is skipped while it runs does not commit.
	{
		name: "skipped-script-commits", test: "front/gateway.TestWritesSentTwiceBehindALongScriptAreNotInDoubt", odds: unseen,
		edits: []edit{{"replica/partition/skip.go", "t.skipped = true\n\t\t\tc.cancelLongCommand()", ""}},
	},
	// Messages go round a cut between a home and its lender.
	{
		name: "no-way-round-a-cut", test: "front/gateway.TestTransactionsGoRoundACutThatNothingElseNotices",
		family: "transactions", symptom: "P5|P8", odds: unseen,
		edits: []edit{{"front/across/calls.go", "w != nil && w.broken && m.Live(e.Active)", "w != nil && false"}},
	},
})
