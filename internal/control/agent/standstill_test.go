package agent

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
)

func TestTheClockJumpsByAsMuchOfAPauseAsShortensNoLife(t *testing.T) {
	const ms, margin, began, now = time.Millisecond, 30 * time.Millisecond, host.Instant(1e9), host.Instant(1.1e9)
	for name, test := range map[string]struct {
		shown     [2]time.Duration
		meanwhile func(*Agent)
		want      time.Duration
	}{
		"idle":               {[2]time.Duration{900 * ms, 900 * ms}, func(*Agent) {}, 900 * ms},
		"one peer has leapt": {[2]time.Duration{0, time.Hour}, func(*Agent) {}, 0},
		"a command":          {[2]time.Duration{90 * ms, 90 * ms}, func(a *Agent) { a.Clock.UseMs(now, false) }, margin},
		"a crossing":         {[2]time.Duration{90 * ms, 90 * ms}, func(a *Agent) { a.Clock.UseMs(now, true) }, 0},
		"a new epoch":        {[2]time.Duration{90 * ms, 90 * ms}, func(a *Agent) { a.openedAt = now }, 0},
	} {
		var a Agent
		a.Timing, a.Clock = timing.New(50*ms, time.Minute), &Clock{}
		a.Clock.add(time.Hour, 1)
		a.Clock.setMargin(margin)
		for _, grown := range test.shown {
			a.order = append(a.order, &contact{heartbeats: heartbeats{lastAt: now, gap: gap{mostAt: began, grown: grown}}})
		}
		beforeMs := a.Clock.NowMs(now)
		test.meanwhile(&a)
		a.makeUpForPause(now)
		if got := millis(a.Clock.NowMs(now) - beforeMs); got != test.want {
			t.Errorf("%s: it jumped by %v, want %v", name, got, test.want)
		}
	}
}
