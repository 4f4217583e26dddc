package check_test

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/testing/check"
)

func TestAPopsReplyMayBeForgottenOnlyAfterHalfTheAgeOfHistory(t *testing.T) {
	forgotten := check.Error{Text: "UNKNOWN The write ran, but its reply is older than history-age allows"}
	for age, allowed := range map[time.Duration]bool{0: false, 3 * time.Second: true, 6 * time.Second: false} {
		report := check.Check(written(0,
			relayed("x", 100, 2000, "BLPOP q 1", forgotten),
			check.Event{Kind: check.KindGateway, Source: "x", Node: "g:1", Timeout: time.Second},
			check.Event{Kind: check.KindWatch, Source: "x", Nodes: []string{"a:1"}},
		), check.Options{HistoryAge: age})
		if (report.Counts[check.RuleAnswered] == 0) != allowed {
			t.Errorf("with an age of %v:\n%v", age, report)
		}
	}
}

func TestALatePopMayHaveTakenWhatATransactionAcrossSlotsPushed(t *testing.T) {
	for command, allowed := range map[string]bool{"RPUSH q <1>": true, "EXISTS q": false} {
		crossing := with(relayed("y", 50, 10, "MULTI", []any{int64(1), int64(1)}), func(e *check.Event) {
			e.Commands = [][]string{{"MULTI"}, strings.Fields(command), {"INCR", "n"}, {"EXEC"}}
		})
		report := check.Check(written(0,
			crossing, relayed("x", 100, 7000, "BLPOP q 1", []any{"q", "<1>"}),
			check.Event{Kind: check.KindFault, Source: "x", Sent: 1050e6, Got: 1500e6},
			check.Event{Kind: check.KindGateway, Source: "x", Node: "g:1", Timeout: time.Second},
			check.Event{Kind: check.KindWatch, Source: "x", Nodes: []string{"a:1"}},
		), check.Options{})
		if (report.Counts[check.RulePrompt] == 0) != allowed {
			t.Errorf("after %s:\n%v", command, report)
		}
	}
}
