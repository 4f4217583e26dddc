package main

// These bugs each break one of the rules by which a subscriber hears every message once, and in order.
var _ = area([]bug{
	// A feed goes on from its place, at the new active.
	{
		name: "feed-resumes-from-now", test: "front/gateway.TestASubscriptionMissesNothingThroughAFault",
		family: "messages", symptom: "P9 heard",
		edits: []edit{{"front/gateway/topics/listener.go", "f.link, f.tag, f.open = nil, 0, false", "f.link, f.tag, f.open, f.place = nil, 0, false, pubsub.Place{}"}},
	},
	// A feed's place moves on with each message.
	{
		name: "feed-forgets-its-messages", test: "front/gateway.TestASubscriptionMissesNothingThroughAFault",
		family: "messages", symptom: "P9 once",
		edits: []edit{{"front/gateway/topics/listener.go", "f.place = n.After()", ""}},
	},
	// A node says that a listener has had everything only while it holds its leases.
	{
		name: "ask-answered-without-a-lease", test: "front/gateway.TestUnsubscribeIsNotAnsweredByADeposedActive",
		family: "messages", symptom: "P9 heard", odds: unseen,
		edits: []edit{{"front/hub/hub.go", "} else if e.gate != nil {", "} else if false {"}},
	},
	// A subscriber is counted only while it hears.
	{
		name: "joining-subscriber-is-deaf", test: "front/gateway.TestWhoeverIsCountedHearsTheMessage", family: "messages", odds: unseen,
		edits: []edit{{"front/gateway/topics/subscriber.go", "s != arriving &&", "s > joining &&"}},
	},
	{
		name: "leaving-subscriber-misses-an-unsaved-message", test: "front/gateway.TestWhoeverIsCountedHearsTheMessage", family: "messages", odds: unseen,
		edits: []edit{{"front/hub/hub.go", "t.Latest(departures != e.departures)", "t.Latest(false)"}},
	},
	// A user who may not follow changes goes back only as far as a pass that the cluster has signed.
	{
		name: "pass-is-not-checked", test: "front/gateway.TestAReaderHearsNoPastMessageAfterARoleChange", odds: unseen,
		edits: []edit{{"front/hub/places.go", " && q.Pass.Signature == q.Notary.sign(q.Partition, q.Pass.From)", ""}},
	},
	// A message is posted only when the commands before it have been answered.
	{
		name: "publish-passes-a-transaction", test: "front/gateway.TestOnePublishersMessagesKeepTheirOrder",
		family: "messages", symptom: "P9 order",
		edits: []edit{
			{"front/gateway/client/publisher.go", "for r.Done || r.HasLetters() && r.Sending.Mail == nil {", "for r.Done || !r.HasLetters() || r.Sending.Mail == nil {"},
			{"front/gateway/client/publisher.go", "r = c.lastPosted.Next", ""},
		},
	},
	// A transaction that may publish waits for the commands before it that go another way.
	{
		name: "transaction-passes-a-message", test: "front/gateway.TestOnePublishersMessagesKeepTheirOrder",
		family: "messages", symptom: "P9 order",
		edits: []edit{{"front/gateway/client/publisher.go", "if !r.Done && !sameWay {", "if !r.Done && !sameWay && false {"}},
	},
	// Nor does any message pass one that is in doubt.
	{
		name: "message-passes-a-doubt", test: "front/gateway.TestNoMessagePassesOneThatIsInDoubt",
		family: "messages", symptom: "P9 order",
		edits: []edit{{"front/pubsub/doubts.go", "routes := d.all.byRoute", "var routes map[route]int"}},
	},
	// A transaction's messages are in its record, and do not depend on its gateway.
	{
		name: "gateway-keeps-the-only-mail", test: "front/gateway.TestASavedTransactionIsPublishedOnceWhoeverDies",
		family: "messages", symptom: "P9 heard",
		edits: []edit{
			{"front/gateway/queue/sending.go", "h.Verb = once.Mail", "h.Verb = once.Write"},
			{"front/gateway/client/caller.go", "c.Answer(r, reply)", `if !c.postAttached(r, reply) {
				c.Answer(r, reply)
			}`},
			{"front/gateway/client/publisher.go", "func (c *client) postMail() {", `func (c *client) postAttached(r *queue.Request, reply []byte) bool {
				if !pubsub.HasMail(reply) {
					return false
				}
				r.Sending = &queue.Sending{Way: pubsub.Letter}
				r.Sending.Mail, r.Sending.Reply = pubsub.Detach(bytes.Clone(reply))
				c.unposted++
				c.postMail()
				return true
			}

			func (c *client) postMail() {`},
		},
	},
	// A home drops what a new active posts again.
	{
		name: "home-ignores-stamps", test: "front/gateway.TestASavedTransactionIsPublishedOnceWhoeverDies",
		family: "messages", symptom: "P9 once",
		edits: []edit{{"replica/partition/commit.go", "m != nil && !t.repeats", "m != nil"}},
	},
	// One that has lost its stamps in a forced recovery drops the mail from before.
	{
		name: "recovered-home-takes-old-mail", test: "front/gateway.TestAForcedRecoveryPublishesNoMessageAgain",
		family: "messages", symptom: "P9 order", odds: unseen,
		edits: []edit{{"replica/tables/stamps.go", "stamp.Fence < forcedFence", "false"}},
	},
	// A lone node's first message waits for the subscriptions that its reads may have passed.
	{
		name: "first-message-passes-a-subscription", test: "front/gateway.TestALoneNodesFirstMessageFollowsASubscriptionThatAReadHasPassed",
		odds:  unseen,
		edits: []edit{{"front/session/first_message.go", "if !left || now", "if !left || holds || now"}},
	},
	// A transaction's mail waits until its record is saved.
	{
		name: "mail-escapes-unsaved", test: "front/gateway.TestAMessageWaitsUntilItsTransactionIsSaved",
		family: "messages", symptom: "P9 saved",
		edits: []edit{
			{"replica/partition/commit.go", "g.mail = c.keys.Applied()", "g.mail = c.keys.Applied(); c.env.Mail.add(c, c, &c.mailOffered)"},
			{"replica/tables/posting.go", "if p.Index > saved {", "if false {"},
		},
	},
})
