package main

// These bugs each break a rule of Redis streams.
var _ = area([]bug{
	{
		name: "delivery-leaves-its-group-behind", test: "front/gateway.TestEachGroupDealsAnEntryToItsEarliestWaiter",
		family: "queues", symptom: "P6 linearizable",
		edits: []edit{{"front/command/timeline_reads.go", "edit.Set(group)", ""}},
	},
	{
		name:   "trim-is-not-logged",
		family: "queues", symptom: "P1 streamed|P2|P6|differ",
		edits: []edit{{"storage/store/rows.go", "tx.log(&record.Change{Op: record.Cut, Type: record.Timeline, Key: key, Value: ends})", "_ = ends"}},
	},
	{
		name:   "consumers-get-no-pending-entries",
		family: "queues", symptom: "P1 streamed",
		edits: []edit{{"storage/timeline/steps.go", "r.Kind < Owned &&", "r.Kind < Pending &&"}},
	},
	{
		name: "failed-read-creates-its-key", test: "front/gateway.TestAReadThatFailsAfterARoleChangeCreatesNothing",
		family: "queues", symptom: "P1 streamed|P2|P6", odds: unseen,
		edits: []edit{{"front/command/timeline_reads.go", "if _, ok := (timeline.View{Value: v}).Group(r.group); !ok {", "if v.Len() < 0 {"}},
	},
	{
		name: "last-id-is-taken-from-a-lent-key", test: "front/gateway.TestTheLastIDOfAKeyOnLoanIsThatAfterItsTransaction",
		family: "queues", symptom: "P6|P10", odds: unseen,
		edits: []edit{{"replica/waits/queues.go", "w.Remote || string(w.want(i)) == timeline.WantNew", "w.Remote || i < 0"}},
	},
})
