package check_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/testing/check"
)

// relayed is a call through a gateway with a timeout of one second.
func relayed(source string, ms, took int64, command string, reply any) check.Event {
	return with(callAt(source, ms, command, reply), func(e *check.Event) { e.Node, e.Got = "g:1", (ms+took)*1e6 })
}

func TestGatewayRules(t *testing.T) {
	unknown, unavailable := check.Error{Text: "UNKNOWN outcome"}, check.Error{Text: "UNAVAILABLE for now"}
	calm := check.Event{Kind: check.KindCalm, Source: "x", Sent: 1, Got: 9e9}
	stall := check.Event{Kind: check.KindStall, Source: "x", Sent: 1050e6, Got: 1150e6}
	killed := check.Event{Kind: check.KindFault, Source: "x", Nodes: []string{"g:1"}, Sent: 101e6, Got: 102e6}
	incr, doubt := relayed("x", 100, 10, "INCR n", int64(1)), relayed("x", 100, 1000, "INCR n", unknown)
	dropped := with(incr, func(e *check.Event) { e.Reply, e.Broken = nil, "EOF" })
	unanswered := func(command string) check.Event {
		return with(relayed("x", 100, 6000, command, nil), func(e *check.Event) { e.Broken = "i/o timeout" })
	}
	push := relayed("y", 50, 10, "RPUSH q <1>", int64(1))
	latePop := relayed("x", 100, 7000, "BLPOP q 1", []any{"q", "<1>"})
	served, servedDirectly := relayed("y", 2000, 10, "GET {q}n", nil), callAt("y", 2000, "GET {q}n", nil)
	fault := func(from, to int64) check.Event {
		return check.Event{Kind: check.KindFault, Source: "x", Sent: from * 1e6, Got: to * 1e6}
	}
	ofGateway := func(draining bool) check.Event {
		return with(fault(1000, 7100), func(e *check.Event) { e.Nodes, e.Draining = []string{"g:1"}, draining })
	}
	outage, throughout := fault(1050, 1500), fault(50, 1500)
	nodeDown, bystander := with(fault(50, 5000), func(e *check.Event) { e.Nodes = []string{"a:1"} }), callAt("y", 500, "INCR {n}m", int64(1))
	idLost := relayed("x", 100, 1000, "INCR n", check.Error{Text: "UNKNOWN The cluster has been restored or recovered"})
	messageAt := func(ms int64) check.Event {
		return with(relayed("x", ms, 1000, "PUBLISH n <1>", unknown), func(e *check.Event) { e.Kind, e.Note = check.KindPublish, "n" })
	}
	returnAt := func(ms int64) check.Event {
		return check.Event{Kind: check.KindReturn, Source: "x", Partitions: []int{0}, Sent: ms * 1e6, Got: ms * 1e6}
	}
	bystanderAt7 := callAt("y", 7400, "INCR {n}m", int64(1))
	fullDisk := with(nodeDown, func(e *check.Event) { e.Note = check.FullDisk })
	fullUntil := func(ms int64) check.Event {
		return with(fault(ms-500, ms), func(e *check.Event) { e.Note = check.FullDisk })
	}
	refusedPop := relayed("x", 100, 5000, "BLPOP q 1", unavailable)
	inPart := check.Error{Text: "UNKNOWN The write may have been saved in only some of its slots"}
	lateRead := relayed("x", 3000, 1100, "MGET n m", []any{nil, nil})
	popAt3 := relayed("x", 3000, 7000, "BLPOP q 1", []any{"q", "<1>"})
	refusedAround3 := relayed("y", 2200, 1000, "INCR {q}n", unavailable)
	out := check.Error{Text: "UNAVAILABLE The partition did not answer in time"}
	timedOut, atOnce := relayed("y", 1000, 1000, "GET n", out), relayed("x", 2100, 1, "GET n", out)
	mset := relayed("x", 100, 10, "MSET a <1> {a}b <1> c <2>", "OK")
	scan := func(ms int64, from, next string, keys ...any) check.Event {
		return relayed("y", ms, 10, "SCAN "+from+" MATCH *", []any{next, keys})
	}
	// Changes 1 and 2 set a and b, and there is no other.
	streamed := func(events ...check.Event) []check.Event {
		return append(events,
			callAt("y", 50, "CHANGES.OPEN 0 START", opened(1, 0, []any{branch1, int64(0)})),
			callAt("y", 3000, "CHANGES.READ", changes(branch1, 1, "put", "a", "<a>", 0, 5)),
			callAt("y", 3020, "CHANGES.READ", changes(branch1, 2, "put", "b", "<b>", 0, 5)),
			callAt("x", 3040, "CHANGES.OPEN 0 START", opened(1, 2, []any{branch1, int64(0)})))
	}
	set := func(source, key string, took int64, reply any) check.Event {
		return with(relayed(source, 100, took, "SET "+key+" <"+key+">", reply), func(e *check.Event) { e.Mark = "<" + key + ">" })
	}
	afterBoth := func(command string, reply any) []check.Event {
		return streamed(set("x", "a", 10, "OK"), set("x", "b", 10, "OK"), relayed("x", 200, 10, command, reply))
	}
	for name, c := range map[string]struct {
		events []check.Event
		want   check.Rule
	}{
		"a write counts once":  {[]check.Event{incr, relayed("y", 200, 10, "GET n", "1")}, ""},
		"a write counts twice": {[]check.Event{incr, relayed("y", 200, 10, "GET n", "2")}, check.RuleOnce},

		"a write in doubt lands late": {[]check.Event{throughout, doubt, relayed("y", 2000, 10, "GET n", nil), relayed("y", 3000, 10, "GET n", "1")}, ""},
		"it lands after its connection's read": {
			[]check.Event{throughout, doubt, relayed("x", 2000, 10, "GET n", nil), relayed("y", 3000, 10, "GET n", "1")}, check.RuleDoubt,
		},
		"it lands after its write to another slot": {streamed(throughout, set("x", "b", 1000, unknown), set("x", "a", 1000, "OK")), check.RuleDoubt},
		"an unavailable write lands":               {[]check.Event{throughout, relayed("x", 100, 1000, "INCR n", unavailable), relayed("y", 2000, 10, "GET n", "1")}, check.RuleRefused},

		"a read sees an earlier write to another slot": {streamed(set("y", "a", 10, "OK"), relayed("x", 100, 10, "GET a", "<a>"), set("x", "b", 10, "OK")), ""},
		"it sees what followed its connection's next write": {
			streamed(set("y", "b", 10, "OK"), relayed("x", 100, 10, "GET b", "<b>"), set("x", "a", 10, "OK")), check.RulePipeline,
		},
		"it misses what preceded its connection's last write": {
			streamed(set("y", "a", 10, "OK"), set("x", "b", 10, "OK"), relayed("x", 100, 10, "GET a", nil)), check.RulePipeline,
		},

		"doubt with no fault":            {[]check.Event{doubt}, check.RuleCause},
		"it comes long after one":        {[]check.Event{outage, relayed("x", 6000, 1000, "INCR n", unknown)}, check.RuleCause},
		"its partition serves others":    {[]check.Event{nodeDown, doubt, bystander}, check.RuleCause},
		"it does so only at the end":     {[]check.Event{nodeDown, doubt, callAt("y", 1000, "INCR {n}m", int64(1))}, ""},
		"it does so between two faults":  {[]check.Event{nodeDown, doubt, bystander, outage}, ""},
		"it does so while links are cut": {[]check.Event{fault(50, 5000), doubt, bystander}, ""},
		"a message is stuck in a fault":  {[]check.Event{nodeDown, messageAt(3000), callAt("y", 3400, "INCR n", int64(1))}, ""},
		"it is stuck long after one":     {[]check.Event{nodeDown, messageAt(7000), callAt("y", 7400, "INCR n", int64(1))}, check.RuleCause},
		"an id is lost in a recovery":    {[]check.Event{{Kind: check.KindLoss, Source: "x", Sent: 6e7, Got: 2e9}, idLost}, ""},
		"that shows only afterwards":     {[]check.Event{{Kind: check.KindLoss, Source: "x", Sent: 6e7, Got: 6e7}, idLost}, ""},
		"it shows too long afterwards":   {[]check.Event{{Kind: check.KindLoss, Source: "x", Sent: 6e7, Got: 6e7}, with(idLost, func(e *check.Event) { e.Sent, e.Got = 400e9, 401e9 })}, check.RuleCause},
		"it is lost without one":         {[]check.Event{nodeDown, idLost}, check.RuleCause},
		"a message's doubt with no fault": {[]check.Event{with(relayed("x", 100, 1000, "PUBLISH news <1>", unknown), func(e *check.Event) {
			e.Kind, e.Note = check.KindPublish, "news"
		})}, check.RuleCause},

		"a message is held after a recovery": {[]check.Event{nodeDown, returnAt(7200), messageAt(7000), bystanderAt7}, ""},
		"it is held for too long":            {[]check.Event{nodeDown, returnAt(6900), messageAt(7000), bystanderAt7}, check.RuleCause},
		"the recovery comes only later":      {[]check.Event{nodeDown, returnAt(8100), messageAt(7000), bystanderAt7}, check.RuleCause},
		"a plain write is held there":        {[]check.Event{nodeDown, returnAt(7200), relayed("x", 7000, 1000, "INCR n", unknown), bystanderAt7}, check.RuleCause},

		"a full disk refuses part of a flush":   {[]check.Event{fullDisk, relayed("x", 100, 500, "FLUSHALL", inPart)}, ""},
		"it is given up early in another fault": {[]check.Event{nodeDown, relayed("x", 100, 500, "FLUSHALL", inPart)}, check.RuleAnswered},
		"the disk has long had room":            {[]check.Event{fullDisk, relayed("x", 6500, 500, "FLUSHALL", inPart)}, check.RuleAnswered},
		"it is unavailable early":               {[]check.Event{fullDisk, relayed("x", 100, 500, "FLUSHALL", unavailable)}, check.RuleAnswered},
		"another write is given up early there": {[]check.Event{fullDisk, relayed("x", 100, 500, "INCR n", inPart)}, check.RuleAnswered},
		"a sweep of one partition is late":      {[]check.Event{throughout, relayed("x", 100, 1200, "DBSIZE", unavailable)}, check.RulePrompt},

		"a timeout in a calm":              {[]check.Event{calm, throughout, doubt}, check.RuleAnswered},
		"an error before the timeout":      {[]check.Event{throughout, relayed("x", 100, 500, "GET n", unavailable)}, check.RuleAnswered},
		"an answer long after it":          {[]check.Event{relayed("x", 100, 1200, "GET n", nil)}, check.RulePrompt},
		"it is a tenth late, with no map":  {[]check.Event{relayed("x", 100, 1100, "GET n", nil)}, ""},
		"it is as late, with one":          {[]check.Event{relayed("y", 50, 10, "GET n", nil), relayed("x", 100, 1100, "GET n", nil)}, check.RulePrompt},
		"it is, behind a doubt":            {[]check.Event{throughout, doubt, served, lateRead}, ""},
		"that doubt has been settled":      {[]check.Event{throughout, doubt, relayed("x", 2000, 10, "GET n", nil), lateRead}, check.RulePrompt},
		"it is late by a stall":            {[]check.Event{stall, relayed("x", 100, 1200, "GET n", nil)}, ""},
		"it is later than that":            {[]check.Event{stall, relayed("x", 100, 1300, "GET n", nil)}, check.RulePrompt},
		"an error that clients retry":      {[]check.Event{relayed("x", 100, 10, "GET n", check.Error{Text: "TRYAGAIN later"})}, check.RuleReply},
		"a connection is dropped":          {[]check.Event{dropped}, check.RuleAnswered},
		"it is dropped by a gateway's end": {[]check.Event{calm, killed, dropped}, ""},
		"it is dropped after it outlived a fault": {[]check.Event{
			killed, incr, relayed("x", 1000, 10, "GET n", "1"), with(dropped, func(e *check.Event) { e.Sent, e.Got = 2e9, 2e9 }),
		}, check.RuleAnswered},

		"a refusal comes at once in a long outage": {[]check.Event{nodeDown, timedOut, atOnce}, ""},
		"nothing has timed out before it":          {[]check.Event{nodeDown, atOnce}, check.RuleAnswered},
		"something does so only later":             {[]check.Event{nodeDown, atOnce, relayed("y", 2000, 1000, "GET n", out)}, check.RuleAnswered},
		"its partition has just served it":         {[]check.Event{nodeDown, timedOut, relayed("x", 1500, 10, "GET n", nil), atOnce}, check.RuleAnswered},
		"it is for another reason":                 {[]check.Event{nodeDown, timedOut, relayed("x", 2100, 1, "GET n", unavailable)}, check.RuleAnswered},
		"the timeout was in an earlier outage": {[]check.Event{
			fault(900, 2000), timedOut, fault(8000, 11000), relayed("x", 10000, 1, "GET n", out),
		}, check.RuleAnswered},

		"a pop outlasts an outage": {[]check.Event{outage, push, latePop}, ""},
		"it is late with no fault": {[]check.Event{push, latePop}, check.RulePrompt},
		"a slow disk may have answered since": {
			[]check.Event{with(fault(1000, 9000), func(e *check.Event) { e.Note = check.SlowDisk }), push, refusedAround3, popAt3}, "",
		},
		"it is sent into an outage": {[]check.Event{fault(1000, 9000), push, refusedAround3, popAt3}, check.RulePrompt},
		"it was sent before one, in a pipeline": {[]check.Event{
			fault(1000, 9000), push, relayed("x", 2000, 1000, "GET a", unavailable), relayed("x", 2000, 8000, "BLPOP q 1", []any{"q", "<1>"}), refusedAround3,
		}, ""},
		"it waited behind another pop": {[]check.Event{
			fault(1000, 9000), push, relayed("x", 900, 2100, "BLPOP e 2", nil), relayed("x", 900, 9100, "BLPOP q 1", []any{"q", "<1>"}), refusedAround3,
		}, check.RulePrompt},
		"the write that was refused had waited for a read": {[]check.Event{
			fault(1000, 9000), push, with(refusedAround3, func(e *check.Event) { e.Commands = [][]string{{"GET", "{q}n"}} }), refusedAround3, popAt3,
		}, ""},
		"it had waited for a read across slots": {[]check.Event{
			fault(1000, 9000), push, with(refusedAround3, func(e *check.Event) { e.Commands = [][]string{{"MGET", "a", "{q}n"}} }), refusedAround3, popAt3,
		}, ""},
		"it meets a second one":                            {[]check.Event{fault(1000, 3100), fault(3500, 9000), push, refusedAround3, popAt3}, ""},
		"it is late in a calm":                             {[]check.Event{calm, outage, push, latePop}, check.RulePrompt},
		"it is refused late":                               {[]check.Event{outage, push, relayed("x", 100, 5000, "BLPOP q 1", unavailable)}, check.RulePrompt},
		"a full disk refused it, and then an outage began": {[]check.Event{fullUntil(1100), outage, push, refusedPop}, ""},
		"that disk had room long before":                   {[]check.Event{fullUntil(-1000), outage, push, refusedPop}, check.RulePrompt},
		"that outage was over long before":                 {[]check.Event{fullUntil(1100), outage, push, refusedPop, servedDirectly}, check.RulePrompt},
		"there was nothing to refuse":                      {[]check.Event{fullUntil(1100), outage, refusedPop}, check.RulePrompt},
		"it had nothing to take":                           {[]check.Event{outage, relayed("x", 100, 5000, "BLPOP q 1", nil)}, check.RulePrompt},
		"its list had been emptied": {[]check.Event{
			outage, push, relayed("y", 65, 10, "LPOP q", "<1>"), relayed("y", 80, 10, "LPOP q", nil), relayed("x", 100, 5000, "BLPOP q 1", nil),
		}, check.RulePrompt},
		"its partition is back":                 {[]check.Event{outage, push, latePop, servedDirectly}, check.RulePrompt},
		"it is back for others only":            {[]check.Event{outage, push, latePop, servedDirectly, fault(100, 6000)}, ""},
		"it is back for its gateway":            {[]check.Event{outage, push, latePop, served, fault(100, 6000)}, check.RulePrompt},
		"it goes out again":                     {[]check.Event{outage, push, latePop, served, fault(2005, 6000)}, ""},
		"it is back, and the pop gets no reply": {[]check.Event{outage, push, unanswered("BLPOP q 1"), served}, check.RuleAnswered},
		"the pop's connection is dropped": {
			[]check.Event{outage, push, with(unanswered("BLPOP q 1"), func(e *check.Event) { e.Broken = "EOF" })}, check.RuleAnswered,
		},
		"a call waits behind it":          {[]check.Event{outage, push, unanswered("BLPOP q 1"), unanswered("INCR n")}, ""},
		"it is late after its turn":       {[]check.Event{outage, push, latePop, relayed("x", 100, 9100, "INCR n", int64(1))}, check.RulePrompt},
		"it waits ahead of it":            {[]check.Event{outage, push, unanswered("INCR n"), unanswered("BLPOP q 1")}, check.RuleAnswered},
		"its gateway has stopped in vain": {[]check.Event{ofGateway(true), push, relayed("x", 100, 6900, "BLPOP q 1", unknown)}, ""},
		"it had no element to take":       {[]check.Event{ofGateway(true), relayed("x", 100, 6900, "BLPOP q 1", unknown)}, check.RuleAnswered},
		"it has had nearly its time":      {[]check.Event{ofGateway(true), push, relayed("x", 100, 6500, "BLPOP q 1", unknown)}, check.RuleAnswered},
		"it has only begun to stop":       {[]check.Event{ofGateway(true), push, relayed("x", 100, 2000, "BLPOP q 1", unknown)}, check.RuleAnswered},
		"it was paused":                   {[]check.Event{ofGateway(false), push, relayed("x", 100, 6900, "BLPOP q 1", unknown)}, check.RuleAnswered},
		"it is given up":                  {[]check.Event{outage, relayed("x", 100, 2000, "BLPOP q 1", unknown)}, check.RuleAnswered},

		"keys of several slots":        {[]check.Event{mset, relayed("y", 200, 10, "DEL c d", int64(1)), relayed("y", 300, 10, "MGET c a", []any{nil, "<1>"})}, ""},
		"values in the wrong order":    {[]check.Event{mset, relayed("y", 200, 10, "MGET c a", []any{"<1>", "<2>"})}, check.RuleLinearizable},
		"one slot's keys seen in part": {[]check.Event{mset, relayed("y", 100, 10, "MGET a {a}b", []any{"<1>", nil})}, check.RuleLinearizable},
		"a sum that is too large":      {[]check.Event{mset, relayed("y", 200, 10, "EXISTS a c", int64(3))}, check.RuleReply},

		"a flush deletes a key":  {[]check.Event{incr, relayed("y", 200, 10, "FLUSHALL", "OK"), relayed("x", 300, 10, "GET n", nil)}, ""},
		"it leaves one":          {[]check.Event{callAt("x", 100, "INCR n", int64(1)), relayed("y", 200, 10, "FLUSHALL", "OK"), callAt("x", 300, "GET n", "1")}, check.RuleLinearizable},
		"it deletes a later one": {[]check.Event{relayed("y", 50, 10, "FLUSHALL", "OK"), incr, relayed("x", 300, 10, "GET n", nil)}, check.RuleLinearizable},
		"all keys are listed":    {afterBoth("KEYS *", []any{"a", "b"}), ""},
		"one is left out":        {afterBoth("KEYS *", []any{"a"}), check.RuleScan},
		"all keys are counted":   {afterBoth("DBSIZE", int64(2)), ""},
		"too few are":            {afterBoth("DBSIZE", int64(1)), check.RuleScan},
		"too many are":           {afterBoth("DBSIZE", int64(3)), check.RuleScan},

		"a scan finds a counter": {[]check.Event{incr, scan(200, "0", "7", "n"), scan(300, "7", "0")}, ""},
		"it misses one":          {[]check.Event{incr, scan(200, "0", "7"), scan(300, "7", "0")}, check.RuleScan},
		"it invents one":         {[]check.Event{scan(200, "0", "0", "n")}, check.RuleScan},
	} {
		t.Run(name, func(t *testing.T) {
			report := checkBothWays(t, written(0, append(c.events,
				check.Event{Kind: check.KindGateway, Source: "x", Node: "g:1", Timeout: time.Second},
				check.Event{Kind: check.KindWatch, Source: "x", Nodes: []string{"a:1"}},
			)...))
			if got := slices.Collect(maps.Keys(report.Counts)); c.want == "" && got != nil || c.want != "" && !slices.Equal(got, []check.Rule{c.want}) {
				t.Errorf("want %q, got:\n%v", c.want, report)
			}
		})
	}
}

func TestAGatewayWhoseClockRunsFastMayGiveUpAsMuchSooner(t *testing.T) {
	for _, c := range []struct {
		drift   float64
		tookMs  int64
		allowed bool
	}{{0, 890, false}, {0.025, 890, true}, {0.025, 870, false}} {
		report := check.Check(written(0,
			relayed("x", 100, c.tookMs, "INCR n", check.Error{Text: "UNAVAILABLE for now"}),
			check.Event{Kind: check.KindGateway, Source: "x", Node: "g:1", Timeout: time.Second},
			check.Event{Kind: check.KindWatch, Source: "x", Nodes: []string{"a:1"}},
		), check.Options{ClockDrift: c.drift})
		if (report.Counts[check.RuleAnswered] == 0) != c.allowed {
			t.Errorf("%+v:\n%v", c, report)
		}
	}
}
