package check_test

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/testing/check"
)

// Each excuse has a record in which it is due, and one that differs only in that its cause is missing.
type excuse struct {
	common, with, without []check.Event
	rule                  check.Rule
}

type events = []check.Event

// checkExcuses runs them on two partitions, of which "b" is in the first and "a" in the second. Each has one node.
func checkExcuses(t *testing.T, all map[string]excuse) {
	setting := events{
		{Kind: check.KindWatch, Source: "x", Nodes: []string{"a:1", "b:1", "spare:1"}},
		{Kind: check.KindWatchTrims, Source: "x"},
		{Kind: check.KindPlacement, Source: "x", Nodes: []string{"a:1", "b:1", "c:1"}},
		{Kind: check.KindPlacement, Source: "x", Partitions: []int{0}, Node: "b:1", Nodes: []string{"b:1"}},
		{Kind: check.KindPlacement, Source: "x", Partitions: []int{1}, Node: "a:1", Nodes: []string{"a:1"}},
		{Kind: check.KindGateway, Source: "x", Node: "g:1", Timeout: time.Second},
		{Kind: check.KindClock, Source: "x"}, {Kind: check.KindClock, Source: "y"},
		{Kind: check.KindFinished, Source: "x"}, {Kind: check.KindFinished, Source: "y"},
		callAt("x", 0, "CHANGES.INFO", []any{"history", fakeHistory, "partitions", int64(2)}),
		alone(99, 10, 1, "GET b", nil), // so the gateway has a map
	}
	for name, e := range all {
		t.Run(name, func(t *testing.T) {
			judge := func(rest events) check.Report {
				checkBothWays(t, slices.Concat(setting, e.common, rest))
				return check.Check(slices.Concat(setting, e.common, rest), check.Options{Aftermath: 2500 * time.Millisecond})
			}
			if report := judge(e.with); !report.OK() {
				t.Errorf("with its cause:\n%v", report)
			}
			if report := judge(e.without); report.Counts[e.rule] == 0 {
				t.Errorf("without its cause, want %s:\n%v", e.rule, report)
			}
		})
	}
}

func faultOf(node, note string, from, to int64) check.Event {
	return check.Event{Kind: check.KindFault, Source: "x", Nodes: []string{node}, Note: note, Sent: from * 1e6, Got: to * 1e6}
}

func lossAt(from, to int64, partitions ...int) check.Event {
	return check.Event{Kind: check.KindLoss, Source: "x", Partitions: partitions, Sent: from * 1e6, Got: to * 1e6}
}

var (
	inDoubt    = check.Error{Text: "UNKNOWN outcome"}
	unanswered = check.Error{Text: "UNAVAILABLE The partition did not answer in time"}
	aIsOut     = faultOf("a:1", "", 4000, 20000)
	bIsOut     = faultOf("b:1", "", 4000, 20000)
)

func TestOnlyAFaultOfItsOwnPartitionExcusesAFailure(t *testing.T) {
	doubt, refusal := events{alone(1, 9000, 1000, "INCR a", inDoubt)}, events{alone(1, 9000, 1000, "GET a", unanswered)}
	cut := func(gateway string) check.Event {
		return check.Event{Kind: check.KindFault, Source: "x", Link: []string{gateway, "a:1"}, Sent: 4e9}
	}
	movesAt := func(ms int64, node string) check.Event {
		return check.Event{Kind: check.KindPlacement, Source: "x", Partitions: []int{1}, Node: node, Nodes: []string{node}, Sent: ms * 1e6}
	}
	rival := func(ms int64) check.Event { return across(2, ms, 10, "GET a, GET b", []any{nil, nil}) }
	timeoutOf := func(key string) check.Event { return alone(2, 6000, 1000, "GET "+key, unanswered) }
	atOnce := alone(1, 9000, 1, "GET a", unanswered)
	returnOf := func(partition int) check.Event {
		return check.Event{Kind: check.KindReturn, Source: "x", Partitions: []int{partition}, Sent: 9200e6, Got: 9200e6}
	}
	message := with(alone(1, 9000, 1000, "PUBLISH a <1>", inDoubt), func(e *check.Event) { e.Kind, e.Note = check.KindPublish, "a" })
	checkExcuses(t, map[string]excuse{
		"a refusal needs a fault":      {refusal, events{aIsOut}, nil, check.RuleCause},
		"a spare node is not started":  {doubt, events{aIsOut}, events{faultOf("spare:1", "not started", 0, 0)}, check.RuleCause},
		"another partition is out":     {doubt, events{aIsOut}, events{bIsOut}, check.RuleCause},
		"another gateway is cut off":   {doubt, events{cut("g:1")}, events{cut("other:1")}, check.RuleCause},
		"the fault is long over":       {doubt, events{faultOf("a:1", "", 4000, 8000)}, events{faultOf("a:1", "", 4000, 6000)}, check.RuleCause},
		"the fault has just begun":     {doubt, events{faultOf("a:1", "", 9300, 0)}, events{faultOf("a:1", "", 9900, 0)}, check.RuleCause},
		"the partition has left it":    {append(events{aIsOut}, doubt...), events{movesAt(8000, "c:1")}, events{movesAt(5000, "c:1")}, check.RuleCause},
		"a failover needs a majority":  {append(events{faultOf("a:1", "", 3000, 3500)}, doubt...), events{bIsOut}, events{faultOf("b:1", "", 7000, 0)}, check.RuleCause},
		"its key may be on loan":       {append(events{bIsOut}, doubt...), events{rival(3990)}, events{rival(1000)}, check.RuleCause},
		"it stands behind an outage":   {events{bIsOut}, append(events{alone(1, 9000, 1000, "GET b", unanswered)}, refusal...), refusal, check.RuleCause},
		"it is refused at once":        {events{aIsOut, bIsOut, atOnce}, events{timeoutOf("a")}, events{timeoutOf("b")}, check.RuleAnswered},
		"a message is held by its own": {events{faultOf("a:1", "", 4000, 7000), message, callAt("y", 9400, "INCR a", int64(1))}, events{returnOf(1)}, events{returnOf(0)}, check.RuleCause},
	})
}

func TestOnlyItsOwnCauseExcusesALateAnswer(t *testing.T) {
	failure := func(took int64) check.Event { return alone(1, 9000, took, "GET a", unanswered) }
	success := func(took int64) check.Event { return alone(1, 9000, took, "GET b", nil) }
	alternating := events{aIsOut}
	for took := int64(1000); took <= 1500; took += 100 {
		alternating = append(alternating, failure(took), success(took))
	}
	twoDowns := func(note string) events {
		return events{faultOf("a:1", note, 9000, 9900), faultOf("b:1", note, 9900, 10800)}
	}
	writer := across(1, 9000, 1100, "SET a <1/0>, GET b", unanswered)
	pop := func(reply any) check.Event { return alone(1, 9000, 7000, "BLPOP a 1", reply) }
	push := alone(2, 50, 10, "RPUSH a <1>", int64(1))
	sentIntoOutage := events{aIsOut, push, alone(3, 8200, 1000, "INCR {a}n", unanswered), pop([]any{"a", "<1>"})}
	refusedPop := events{faultOf("a:1", "", 10050, 16000), push, pop(unanswered)}
	calm := check.Event{Kind: check.KindCalm, Source: "x", Sent: 1, Got: 20e9}
	outwaited := events{calm, across(2, 9150, 50, "GET a, GET {a}.c, GET b", []any{nil, nil, nil}), across(1, 9000, 950, "SET a <1/0>, GET b", unanswered)}
	behind := func(sent, took int64) events { return events{alone(1, sent, took, "GET b", unanswered)} }
	hidden := faultOf("a:1", "", 9300, 9800)
	checkExcuses(t, map[string]excuse{
		"successes come between failures": {alternating, events{bIsOut}, nil, check.RulePrompt},
		"a pipeline outwaits two outages": {events{alone(1, 9000, 900, "GET a", nil), success(1800)}, twoDowns(check.SlowDisk), twoDowns(check.Down), check.RulePrompt},
		"a crossing waits for its keys":   {events{aIsOut, writer}, events{across(2, 9000, 50, "GET a, GET b", []any{nil, nil})}, nil, check.RulePrompt},
		"a pop meets a slow disk":         {sentIntoOutage, events{faultOf("a:1", check.SlowDisk, 4000, 20000)}, events{faultOf("b:1", check.SlowDisk, 4000, 20000)}, check.RulePrompt},
		"its partition is back meanwhile": {
			sentIntoOutage, events{{Kind: check.KindPlacement, Source: "x", Partitions: []int{1}, Node: "a:1", Nodes: []string{"a:1"}, Sent: 9500e6}}, nil, check.RulePrompt,
		},
		"a read waits for a bundle in doubt": {
			events{aIsOut, bIsOut, alone(1, 5000, 1000, "EXISTS a {b}x", unanswered)},
			events{alone(1, 5000, 1000, "INCR b", inDoubt), failure(1100)}, events{alone(1, 7000, 1000, "INCR b", inDoubt), failure(1100)}, check.RulePrompt,
		},
		"a pop meets a full disk":   {refusedPop, events{faultOf("a:1", check.FullDisk, 9500, 10100)}, events{faultOf("b:1", check.FullDisk, 9500, 10100)}, check.RulePrompt},
		"rivals and a hidden fault": {outwaited, events{hidden}, events{faultOf("spare:1", "", 9300, 9800)}, check.RuleAnswered},
		"it is refused behind a success": {
			events{calm, outwaited[1], across(1, 9000, 950, "DEL a, GET b", []any{int64(0), nil}), behind(9000, 950)[0]}, events{hidden}, nil, check.RuleAnswered,
		},
		"a call is refused behind that": {append(events{hidden}, outwaited...), behind(9000, 950), behind(9900, 50), check.RuleAnswered},
	})
}

func TestASweepOfManyPartitionsHasATimeoutForEach32(t *testing.T) {
	for took, late := range map[int64]bool{2000: false, 3000: true} {
		record := written(0, relayed("x", 100, took, "DBSIZE", int64(0)), check.Event{Kind: check.KindGateway, Source: "x", Node: "g:1", Timeout: time.Second},
			check.Event{Kind: check.KindWatch, Source: "x", Nodes: []string{"a:1"}})
		record[len(record)-1].Reply = []any{"history", fakeHistory, "partitions", int64(64)}
		if report := check.Check(record, check.Options{}); report.OK() == late {
			t.Errorf("after %d ms:\n%v", took, report)
		}
	}
}

func TestALossExcusesOnlyWhatSpansIt(t *testing.T) {
	spanning, earlier, later := events{lossAt(9500, 9600)}, events{lossAt(1000, 2000)}, events{lossAt(15000, 16000)}
	lostWrite := events{callAt("x", 9000, "SET a v", "OK"), callAt("y", 10000, "GET a", nil)}
	first, second := []any{branch1, int64(0)}, []any{branch2, int64(0)}
	logAt := func(ms, epoch int64, log ...any) check.Event {
		return callAt("x", ms, "CHANGES.LOG 0", opened(epoch, 0, log...))
	}
	rolledBack := func(reason string) events {
		return events{
			logAt(9000, 1, first), callAt("y", 10000, "CHANGES.OPEN 0 FROM "+fakeHistory+" "+branch1+" 1", opened(2, 0, first, second)),
			callAt("y", 10020, "CHANGES.READ", []any{[]any{int64(0), "rollback", noBranch, int64(0), reason}}),
		}
	}
	subscriber := func(reply any, broken string) check.Event {
		return check.Event{
			Kind: check.KindSubscription, Source: "x", Node: "g:1", Commands: [][]string{{"SUBSCRIBE", check.ExpiryChannel}},
			Sent: 9e9, Got: 9e9, Ended: 10e9, Reply: reply, Broken: broken,
		}
	}
	message := with(callAt("x", 9100, "PUBLISH news <1>", int64(0)), func(e *check.Event) { e.Kind, e.Note, e.Mark = check.KindPublish, "news", "<1>" })
	expiry := []any{check.ExpiryChannel, "key<1>"}
	idLost := check.Error{Text: "UNKNOWN The cluster has been restored or recovered"}
	checkExcuses(t, map[string]excuse{
		"a write is lost before it":      {lostWrite, spanning, later, check.RuleLinearizable},
		"or in another partition":        {lostWrite, events{lossAt(9500, 9600, 1)}, events{lossAt(9500, 9600, 0)}, check.RuleLinearizable},
		"an earlier doubt has no cause":  {append(events{alone(1, 9000, 1000, "INCR a", inDoubt)}, later...), events{aIsOut}, nil, check.RuleCause},
		"an id is lost elsewhere":        {events{alone(1, 9000, 10, "INCR a", idLost)}, events{lossAt(1000, 2000, 1)}, events{lossAt(1000, 2000, 0)}, check.RuleCause},
		"a write is given up early":      {append(events{aIsOut}, earlier...), events{alone(1, 9000, 10, "INCR a", idLost)}, events{alone(1, 9000, 10, "INCR a", inDoubt)}, check.RuleAnswered},
		"a pop is given up":              {append(events{aIsOut}, earlier...), events{alone(1, 9000, 2000, "BLPOP a 1", idLost)}, events{alone(1, 9000, 2000, "BLPOP a 1", inDoubt)}, check.RuleAnswered},
		"an epoch has two branches":      {events{logAt(9000, 1, first), logAt(10000, 1, first, []any{"0000000100000001", int64(0)})}, spanning, earlier, check.RuleOneActive},
		"a consumer diverges":            {rolledBack("diverged"), spanning, earlier, check.RuleRollback},
		"history is gone":                {rolledBack("trimmed"), spanning, earlier, check.RuleTrim},
		"a subscriber is dropped":        {events{subscriber([]any{}, "EOF")}, spanning, earlier, check.RuleMessageHeard},
		"an expiry is heard twice":       {events{message, subscriber([]any{expiry, expiry}, "")}, spanning, earlier, check.RuleMessageOnce},
		"more keys are counted than any": {earlier, events{alone(1, 9000, 10, "DBSIZE", int64(1))}, events{alone(1, 9000, 10, "DBSIZE", int64(2))}, check.RuleScan},
	})
}
