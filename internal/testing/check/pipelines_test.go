package check_test

import (
	"testing"
	"time"

	"example.com/baton/internal/testing/check"
)

func TestAPipelineThatIsServedNothingHasOneTimeout(t *testing.T) {
	failed := func(sent, took int64, command string) check.Event {
		return relayed("x", sent, took, command, check.Error{Text: "UNAVAILABLE for now"})
	}
	first, late := failed(100, 1000, "GET a"), failed(100, 1200, "GET c")
	for name, c := range map[string]struct {
		calls []check.Event
		late  bool
	}{
		"it gets one tenth more":      {[]check.Event{first, failed(100, 1100, "GET b")}, false},
		"each call gets a tenth":      {[]check.Event{first, failed(100, 1100, "GET b"), late}, true},
		"the last was sent later":     {[]check.Event{first, failed(300, 1000, "GET b")}, false},
		"one asks to wait":            {[]check.Event{first, failed(100, 1200, "BLPOP q 0.2"), late}, false},
		"a pop is in doubt":           {[]check.Event{first, relayed("x", 100, 1600, "LPOP q", check.Error{Text: "UNKNOWN outcome"})}, false},
		"it was never sent":           {[]check.Event{first, failed(100, 1600, "LPOP q")}, true},
		"one ahead is served":         {[]check.Event{first, relayed("x", 100, 1100, "GET b", nil), late}, false},
		"one behind is served":        {[]check.Event{first, late, relayed("x", 100, 1200, "GET b", nil)}, false},
		"one is served after its end": {[]check.Event{first, late, relayed("x", 2000, 10, "GET b", nil)}, true},
	} {
		report := check.Check(written(0, append(c.calls,
			check.Event{Kind: check.KindGateway, Source: "x", Node: "g:1", Timeout: time.Second},
			check.Event{Kind: check.KindFault, Source: "x", Sent: 1},
			check.Event{Kind: check.KindWatch, Source: "x", Nodes: []string{"a:1"}},
		)...), check.Options{})
		if (report.Counts[check.RulePrompt] > 0) != c.late {
			t.Errorf("%s:\n%v", name, report.String())
		}
	}
}
