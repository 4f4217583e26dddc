package main

// These bugs each break one of the rules by which one home's transactions share a loan.
var _ = area([]bug{
	// A commit sees the changes of the loans that were open when its own was made.
	{
		name: "shared-loan-misses-open-loans", test: "front/gateway.TestTransactionsOfOneHomeShareAHotKey",
		family: "transactions", symptom: "P10|P6|P2|P1 streamed",
		edits: []edit{{"front/across/lender.go", "nil, desk.Sharers(l.keys)", "nil, nil"}},
	},
	// So it does those of later loans that have committed first.
	{
		name: "shared-loan-misses-later-loans", test: "front/gateway.TestSharedLoansCommitInAnyOrder",
		family: "transactions", symptom: "P10|P6|P2|P1 streamed",
		edits: []edit{{"front/across/sharing.go", "!wasOpen && s.Loan < l.loan.Index", "!wasOpen"}},
	},
	// It does not apply those that its values have.
	{
		name: "shared-loan-repeats-changes", test: "front/gateway.TestSharedLoansCommitInAnyOrder",
		family: "transactions", symptom: "P10|P6|P2|P1 streamed",
		edits: []edit{{"front/across/sharing.go", "!wasOpen && s.Loan < l.loan.Index", "!wasOpen && false"}},
	},
	// A home knows those changes only within an epoch.
	{
		name: "shared-loan-outlasts-its-epoch", test: "front/gateway.TestSharedLoansAreWholeWheneverTheirHomeHasANewEpoch",
		family: "transactions", symptom: "P10|P6|P2|P1 streamed",
		edits: []edit{{"front/across/sharing.go", "if a.Epoch != t.Epoch() {", "if false {"}},
	},
	// A lender takes the returns in the order of their commits.
	{
		name: "shared-returns-pass-each-other", test: "front/gateway.TestALenderTakesSharedReturnsInTheOrderOfTheirCommits",
		family: "transactions", symptom: "P10|P6|P2|P1 streamed",
		edits: []edit{{"front/across/lender.go", "if desk.Follow(k.after, k.Task) {", "if false {"}},
	},
	// Only one home's transactions share a key.
	{
		name: "homes-share-a-loan", test: "replica/ledger.TestOnlyOneHomeSharesALoan",
		family: "transactions", symptom: "P10|P6|P2|P1 streamed",
		edits: []edit{{"replica/ledger/sharing.go", "return oldest.Attempt.HasHomeOf(a) && ", "return "}},
	},
	// A new active keeps a key locked until the last of its loans has ended.
	{
		name: "new-active-forgets-sharers", test: "replica/ledger.TestANewActiveKeepsAKeyLockedUntilItsLastLoanEnds",
		family: "transactions", symptom: "P10|P6|P2|P1 streamed",
		edits: []edit{{"replica/ledger/sharing.go", "case oldest != l.Index:", "case false:"}},
	},
	// A key closes to newcomers once a rival waits.
	{
		name: "shared-key-never-closes", test: "front/gateway.TestASharedKeyClosesForThoseWhoWait", odds: unseen,
		edits: []edit{{"replica/ledger/sharing.go", "(!s.awaited || oldest.Index == s.first)", "true"}},
	},
	// So it does once it is due.
	{
		name: "due-key-is-shared", test: "front/gateway.TestASharedKeyStillExpires", odds: unseen,
		edits: []edit{{"storage/store/loans.go", "|| isDue(v.deadline, tx.now) ||", "||"}},
	},
	// A home's waiting transactions take one turn together.
	{
		name: "rival-homes-alternate", test: "front/gateway.TestRivalHomesEachShareTheirTurn", odds: unseen,
		edits: []edit{{"replica/ledger/stakes.go", "return c.age + c.members - 1", "return age"}},
	},
})
