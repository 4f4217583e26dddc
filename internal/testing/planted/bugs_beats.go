package main

var _ = area([]bug{
	{
		name: "round-that-skips-the-sockets-ends-a-poll", test: "platform/loop.TestARoundThatSkipsTheSocketsEndsNoPoll",
		odds:  unseen,
		edits: []edit{{"platform/loop/beat.go", "l.runRound(nil, false)", "l.takeWaiters()\nl.runRound(nil, true)"}},
	},
	{
		name: "hung-task-holds-up-the-loops-that-share-its-thread", test: "platform/loop.TestATaskThatHangsHoldsUpNoOtherLoop",
		odds:  unseen,
		edits: []edit{{"platform/loop/shift.go", "looksOut := len(s.parked) == 1", "looksOut := false"}},
	},
})
