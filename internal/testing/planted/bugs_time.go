package main

// These bugs trust a clock too far.
var _ = area([]bug{
	{
		name: "leases-by-default", test: "testing/simulation.TestANodeWhoseClockStoppedGivesNoStaleRead",
		odds:  unseen,
		edits: []edit{{"node/config.go", "!c.ReadLeases", "false"}},
	},
	{
		name: "restart-forgets-the-actives-clock", test: "testing/simulation.TestARestartOfAllKeepsLifetimesHoweverFarClocksHaveDrifted",
		odds:  unseen,
		edits: []edit{{"control/agent/peer_clock.go", "{heard, a.earlier}", "{heard}"}},
	},
	{
		name: "idle-nodes-save-no-time", test: "testing/simulation.TestClocksSetBackDuringAStopLengthenLivesByNoMoreThanTheStop",
		odds:  unseen,
		edits: []edit{{"control/agent/saved_clock.go", "a.holdings.deadlines || ", ""}},
	},
	{
		name: "restart-drops-what-was-left-to-slew", test: "testing/simulation.TestClocksSetBackJustBeforeAStopLengthenNoLife",
		odds:  unseen,
		edits: []edit{{"control/agent/saved_clock.go", "r.last.SkewMs != skewMs", "true"}},
	},
	{
		name: "restart-believes-its-own-wall-clock", test: "testing/simulation.TestOneClockThatIsSetDuringAStopChangesNoLife",
		odds:  unseen,
		edits: []edit{{"control/agent/stopwatch.go", "offsetOf(t.ClockMs+s.ToMs, p.lastAt)+p.lastTrip", "2*byMachine"}},
	},
	{
		name: "pauses-add-up", test: "testing/simulation.TestShortPausesOfABusyActiveDoNotAddUpAndEndNoHoldEarly",
		odds:  unseen,
		edits: []edit{{"control/agent/standstill.go", "min(pause, c.Margin())", "0"}},
	},
	{
		name: "clock-jumps-by-a-whole-pause", test: "testing/simulation.TestShortPausesOfABusyActiveDoNotAddUpAndEndNoHoldEarly",
		odds:  unseen,
		edits: []edit{{"control/agent/clock.go", "c.offset.Or(int64(use))", "c.offset.Load()"}},
	},
	{
		name: "start-carries-no-time", test: "replica/partition.TestALateRecordLengthensNoLifeOnAnActiveWithNoHeartbeat",
		odds:  unseen,
		edits: []edit{{"replica/partition/clock.go", "le.AppendUint64(nil, uint64(nodeMs))", "le.AppendUint64(nil, 0)"}},
	},
})
