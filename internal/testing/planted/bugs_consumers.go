package main

// These bugs leave a named consumer half told.
var _ = area([]bug{
	{
		name: "reset-is-not-stored", test: "replica/partition.TestResetOutlivesTheOwnerAndTheActive",
		symptom: "P6 fencing",
		edits:   []edit{{"replica/names/rules.go", "consumer.Reset, consumer.Branch, consumer.Seq = true, 0, 0", ""}, {"replica/names/rules.go", "consumer.Seq = max(consumer.Seq, r.Log.Floor().Seq, past)", ""}},
	},
})
