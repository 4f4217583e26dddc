package main

const cachesUnderFaults = "front/gateway.TestEveryTrackedReadIsInvalidatedOrFlushed"

// These bugs each leave a stale value in a client's cache. A seeded test of their own finds them.
var _ = area([]bug{
	{
		name: "invalidation-passes-its-reply", test: cachesUnderFaults, family: "caches", symptom: "stale cache",
		edits: []edit{{"front/gateway/client/tracking.go", "if c.Touch(); c.tail == nil {", "if c.Touch(); true {"}},
	},
	{
		name: "read-is-tracked-before-its-watch", test: "front/gateway.TestAReadThatPassesItsWatchIsCancelled", odds: unseen,
		edits: []edit{{"front/gateway/topics/watch.go", "f.assured < w.serial {", "f.assured < w.serial && false {"}},
	},
	{
		name: "cut-off-gateway-keeps-caches", test: cachesUnderFaults, odds: unseen,
		edits: []edit{{"front/gateway/topics/watch.go", "case f.dueSince == 0 || f.assured == 0:", "case true:"}},
	},
	{
		name: "flush-invalidates-nothing", test: cachesUnderFaults, odds: unseen,
		edits: []edit{{"front/hub/hub.go", "case !e.tracks || e.lost ||", "case true || e.lost ||"}},
	},
	{
		name: "crash-keeps-caches", test: "front/gateway.TestNoCacheIsStaleAfterAHiddenCrash", odds: unseen,
		edits: []edit{{"front/gateway/client/tracking.go", "case m.CachesNothing:", "case !m.Tracking.Broadcast:"}},
	},
	{
		name: "cache-moves-with-its-keys", test: cachesUnderFaults, odds: unseen,
		edits: []edit{{"front/gateway/client/tracking.go", "c.tracker.reader.CancelAll()\n\treturn true", "c.tracker.reader.End()\n\treturn false"}},
	},
})
