package gateway_test

import (
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/testing/simhost"
)

// stumbler is a host that holds a worker up once, just after it has read the time of its round.
type stumbler struct {
	*simhost.Process
	pause time.Duration
}

func (s *stumbler) Now() host.Instant {
	now := s.Process.Now()
	if pause := s.pause; pause > 0 && strings.Contains(string(debug.Stack()), "StartRound") {
		s.pause = 0
		s.Sleep(pause)
	}
	return now
}

// In one of these runs, the timer that looks for a standstill falls due within the hiccup.
func TestAHiccupIsNotTakenForAStandstill(t *testing.T) {
	t.Parallel()
	const timeout, hiccup = 200 * ms, 5 * ms
	for at := 150 * ms; at < 170*ms; at += hiccup {
		t.Run(at.String(), func(t *testing.T) {
			w := newWorld(t, gateway.Config{Timeout: timeout})
			w.front.Process().Kill()
			h := &stumbler{Process: w.front.Boot()}
			must(gateway.Start(h, w.config, must(h.Listen(plainAddr)), must(h.Listen(clusterAddr))))
			w.pass(100 * ms)
			c, other := w.dial().says("INCR a", ":1"), w.dial().says("PING", "+PONG")
			for _, m := range w.machines {
				m.Process().Pause()
			}
			w.takesAtMost(timeout+10*ms, func() {
				c.send("INCR a")
				w.pass(at)
				h.pause = hiccup
				other.says("PING", "+PONG")
				c.expect("-UNKNOWN…")
			})
			if h.pause != 0 {
				t.Error("there was no hiccup")
			}
		})
	}
}
