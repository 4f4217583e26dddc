package main

// These bugs break the rules of streams, watches and locks.
var _ = area([]bug{
	{
		name: "no-epoch-check-on-stream-reads", test: "replica/partition.TestNoConsumerStreamOutlivesItsEpoch",
		symptom: "P3 (branch|lingering)",
		edits:   []edit{{"replica/partition/stream.go", "s.copy.leads(s.epoch) == nil", "false"}},
	},
	{
		name: "no-rollback", test: "replica/partition.TestConsumerResumesFromEveryPlaceAroundAPromotion",
		symptom: "P2 sequence",
		edits:   []edit{{"replica/partition/stream.go", "o.Rollback = Diverged", ""}},
	},
	{
		name: "trim-is-not-told", test: "replica/partition.TestResumeFromABranchThatWasPruned",
		symptom: "P2 sequence",
		edits:   []edit{{"replica/partition/stream.go", "o.Rollback = Trimmed", ""}},
	},
	{
		name: "commit-wakes-no-stream", test: "replica/partition.TestWriteAfterAReadersEmptyCheckWakesIt",
		symptom: "P5 progress",
		edits:   []edit{{"replica/partition/lead.go", "range c.unlisted {", "range c.unlisted[:0] {"}},
	},
	{
		name: "watch-outlives-its-epoch", test: "replica/partition.TestWatchMissesNoWriteOnAnotherActive",
		symptom: "P6 linearizable",
		edits:   []edit{{"replica/partition/watch.go", "w.lead != t.lead || !t.lead.watches", "!w.lead.watches"}},
	},
	{
		name: "lock-inversion", test: "replica/partition.TestNoConsumerStreamOutlivesItsEpoch",
		symptom: "lock order",
		edits:   []edit{{"replica/partition/ready.go", "clear(r.items)", "for _, item := range r.items { if s, ok := any(item).(*Stream); ok { s.Check() } }"}},
	},
})
