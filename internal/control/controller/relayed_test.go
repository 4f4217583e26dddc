package controller

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
)

func TestANodeIsNotFailedOverWithItsUpstream(t *testing.T) {
	for name, c := range map[string]struct{ accused, alive bool }{
		"nobody has accused the upstream yet": {false, true},
		"the upstream is accused too":         {true, true},
		"both are gone":                       {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			o := newBoard(a, b, d)
			answer, dialled := *o.reports[a], host.Instant(0)
			o.Relayed(d, o.member(a), o.reports[a], o.now)
			o.Probe = func(id, via partmap.NodeID, asked host.Instant) {
				if r := o.reports[id]; r != nil {
					r.Probed = asked
				} else if id == a && via == a {
					dialled = asked
				}
			}
			if c.accused {
				o.kill(d)
			}
			delete(o.reports, d)
			o.kill(a)
			for range 40 {
				if o.run(10 * time.Millisecond); c.alive && dialled != 0 && o.now.Sub(dialled) >= 200*time.Millisecond {
					o.wantADown(t, false, "during the dial")
					answer.Probed = dialled
					o.reports[a] = &answer
				}
			}
			o.wantADown(t, !c.alive, "in the end")
		})
	}
}

func TestANodeThatIsOnlyCutOffMayBeAsLateAsTheTimeout(t *testing.T) {
	o := newBoard(a, b, c, d)
	o.Timeout = 400 * time.Millisecond
	late, askedAt := false, host.Instant(0)
	o.Probe = func(id, _ partmap.NodeID, asked host.Instant) {
		if late && id == a {
			askedAt = asked
		} else if r := o.reports[id]; r != nil {
			r.Probed = asked
		}
	}
	o.reports[b].Unreachable = []partmap.Member{o.member(a)}
	o.run(2 * time.Second)
	answer := o.reports[a]
	delete(o.reports, a)
	for late = true; askedAt == 0 || o.now.Sub(askedAt) < 500*time.Millisecond; {
		o.run(10 * time.Millisecond)
	}
	o.wantADown(t, false, "while its answer is late")
	answer.Probed, o.reports[a] = askedAt, answer
	o.run(10 * time.Millisecond)
	delete(o.reports, a)
	o.run(1200 * time.Millisecond)
	o.wantADown(t, true, "once it has stopped answering")
}

func TestARelayedReportCountsAfterAVerdictWasLost(t *testing.T) {
	o := newBoard(a, b, c)
	own, before := *o.reports[a], o.m
	for o.kill(a); !o.m.Node(a).Down; o.run(10 * time.Millisecond) {
		before = o.m
	}
	o.m = before
	o.Retry()
	for _, r := range o.reports {
		r.Unreachable = nil
	}
	for range 50 {
		o.run(100 * time.Millisecond)
		own.Probed = o.now
		o.Relayed(d, o.member(a), new(own), o.now)
	}
	o.wantADown(t, false, "though it reports")
}
