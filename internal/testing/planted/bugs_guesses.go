package main

// These bugs are in the reads that start before their poll for subscriptions has ended (front/gateway/client/guess.go).
var _ = area([]bug{
	{
		name: "guess-is-never-checked", test: "front/gateway.TestAPipelinesReadFollowsAnUnreadSubscriptionAndSeesNoLaterWrite", odds: unseen,
		edits: []edit{prepend("front/gateway/client/guess.go", "func (c *client) guessedWrong() bool {", "if true { return false }")},
	},
	{
		name: "guessed-reply-is-not-parked", test: "front/gateway.TestAParkedReplyIsDroppedForASubscription", odds: unseen,
		edits: []edit{{"front/gateway/client/guess.go", "c.closeRightGuess(); !g.has(r) {", "true {"}},
	},
	{
		name: "write-passes-a-parked-read", test: "front/gateway.TestAParkedReplyIsDroppedForASubscription", odds: unseen,
		edits: []edit{
			{"front/gateway/client/guess.go", "case len(c.guess.parked) > 0:", "case false:"},
			{"front/gateway/client/order.go", "(hurries || len(c.guess.parked) > 0)", "hurries"},
		},
	},
	{
		name: "any-command-passes-a-guess", test: "front/gateway.TestOnlyPlainWritesPassAGuess", odds: unseen,
		edits: []edit{prepend("front/gateway/client/guess.go", "func (c *client) passesGuess(st *step) bool {", "if true { return true }")},
	},
})
