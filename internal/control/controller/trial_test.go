package controller

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
)

// probes makes the board's nodes ignore probes, and returns the way that the last one to each was sent.
func (o *board) probes() (via map[partmap.NodeID]partmap.NodeID, asked *host.Instant) {
	via, asked = map[partmap.NodeID]partmap.NodeID{}, new(host.Instant)
	o.Probe = func(id, through partmap.NodeID, at host.Instant) { via[id], *asked = through, at }
	return via, asked
}

func (o *board) wantADown(t *testing.T, want bool, when string) {
	t.Helper()
	if got := o.m.Node(a).Down; got != want {
		t.Fatalf("%s: a is down: %v", when, got)
	}
}

func TestTheAccusedGetsTwiceAsLongAsItsAccuserTook(t *testing.T) {
	o := newBoard(a, b, c)
	_, asked := o.probes()
	o.kill(a)
	o.run(100 * time.Millisecond)
	for _, r := range o.reports {
		r.Probed = *asked
	}
	o.run(90 * time.Millisecond)
	o.wantADown(t, false, "190 ms after the probes")
	o.run(20 * time.Millisecond)
	o.wantADown(t, true, "210 ms after the probes")
}

func TestASilentWitnessDelaysAVerdictByOneTimeout(t *testing.T) {
	o := newBoard(a, b, c)
	o.probes()
	o.kill(a)
	o.run(o.Timing.Silence + 10*time.Millisecond)
	o.wantADown(t, true, "after the timeout")
}

func TestANodeThatWasCutOffAccusesNobodyAtFirst(t *testing.T) {
	o := newBoard(a, b, c)
	own := o.reports[d]
	o.kill(d)
	o.run(time.Second)
	for _, r := range o.reports {
		r.Unreachable = nil
	}
	via, _ := o.probes()
	o.reports[d] = own
	o.accuse(d, a)
	if o.run(o.Timing.Return); len(via) > 0 {
		t.Fatalf("probed %v", via)
	}
	if o.run(time.Second); via[a] != a {
		t.Fatal("an accusation that lasts is never looked into")
	}
}

func TestANodeThatWasTakenForDownMayAccuseOneThatHasNeverReported(t *testing.T) {
	o := newBoard(a, b, c)
	o.probes()
	delete(o.reports, a)
	delete(o.nodes, a)
	o.state(b).returnedAt = o.now
	o.accuse(b, a)
	o.run(o.Timing.Silence + 20*time.Millisecond)
	o.wantADown(t, true, "after a trial")
}

func TestARelayedReportIsNoSignOfLifeAfterAProbeOrAVerdict(t *testing.T) {
	o := newBoard(a, b, c)
	old, first := *o.reports[a], o.member(a)
	o.Relayed(d, first, &old, o.now)
	via, asked := o.probes()
	o.kill(a)
	for range 50 {
		o.run(10 * time.Millisecond)
		o.reports[d].Probed = *asked
		o.Relayed(d, first, &old, o.now)
	}
	if o.wantADown(t, true, "with its last report repeated"); via[a] != d {
		t.Errorf("it was probed through %s, not its upstream", nameOf(via[a]))
	}

	o.restart(a)
	o.Report(o.member(a), o.reports[a], o.now)
	o.run(10 * time.Millisecond)
	if o.Relayed(d, first, &old, o.now); o.state(a).boot != o.boots[a] {
		t.Error("an earlier boot was heard after a later one")
	}
}

func TestARelayedAnswerEndsATrial(t *testing.T) {
	o := newBoard(a, b, c)
	answer := *o.reports[a]
	_, asked := o.probes()
	o.kill(a)
	o.run(10 * time.Millisecond)
	answer.Probed = *asked
	o.Relayed(d, o.member(a), &answer, o.now)
	o.run(o.Timing.Silence + 10*time.Millisecond)
	o.wantADown(t, false, "having answered")
}

func TestNodesAccusedDuringACommandAreJudgedInTheNext(t *testing.T) {
	o := newBoard(a, b, c)
	o.kill(a)
	o.report()
	o.Inquire(o.m, o.now)
	o.report() // the witness has answered
	pause := func() {
		o.now = o.now.Add(200 * time.Millisecond)
		o.Paused(200*time.Millisecond, o.now)
	}
	pause()
	o.run(10 * time.Millisecond)
	o.wantADown(t, false, "straight after a pause, in which its answer may have come")
	o.now = o.now.Add(20 * time.Millisecond)
	pause()
	o.run(10 * time.Millisecond)
	o.wantADown(t, true, "at the first decision after its grace")
}

// A node that holds no copies is watched by nobody, and cannot move to a new address until it is taken for down.
func TestAControllerThatKeepsPausingStillMissesReports(t *testing.T) {
	o := newBoard(a, b, c)
	delete(o.reports, a)
	pauseEachSecond := func(seconds int) {
		for range seconds {
			o.now = o.now.Add(o.Timing.Silence)
			o.Paused(o.Timing.Silence, o.now)
			o.run(time.Second)
		}
	}
	pauseEachSecond(8)
	o.wantADown(t, false, "while the pauses might explain its silence")
	pauseEachSecond(3)
	o.wantADown(t, true, "after three times the usual silence, pauses apart")
}

func TestASubscriberThatFallsSilentIsAskedDirectlyFirst(t *testing.T) {
	o := newBoard(a, b, c)
	o.Relayed(d, o.member(a), o.reports[a], o.now)
	delete(o.reports, a)
	via, _ := o.probes()
	if o.run(o.Timing.Unreported - 500*time.Millisecond); via[a] != a {
		t.Errorf("probes went %v", via)
	}
	o.wantADown(t, false, "before it could answer")
}

func TestALinkIsCutOnlyIfItsAccuserStillSaysSoWhenAsked(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		answers, accuses bool
		wait             time.Duration
	}{
		"it takes the accusation back": {true, false, time.Second},
		"it repeats the accusation":    {true, true, 10 * ms},
		"it does not answer":           {false, true, 200 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			o := newBoard(a, b, d)
			before := o.epoch()
			_, asked := o.probes()
			o.accuse(a, b)
			if o.run(200 * ms); o.epoch() != before {
				t.Fatal("roles changed on a report that may be old")
			}
			if c.answers {
				o.reports[a].Probed = *asked
			}
			if !c.accuses {
				o.reports[a].Unreachable = nil
			}
			if o.run(c.wait); (o.epoch() != before) != c.accuses {
				t.Errorf("the partition is %v", o)
			}
		})
	}
}

func TestNodesThatHaveComeBackTogetherHaveLongerToAnswer(t *testing.T) {
	for _, alone := range []bool{false, true} {
		o := newBoard(a, b, c)
		own := o.reports[a]
		o.kill(a)
		o.run(time.Second)
		for _, r := range o.reports {
			r.Unreachable = nil
		}
		o.reports[a] = own
		o.run(10 * time.Millisecond)
		if o.wantADown(t, false, "after its return"); !alone {
			o.state(c).returnedAt = o.state(a).returnedAt
		}
		o.kill(a)
		o.run(2*o.Timing.Silence - 20*time.Millisecond)
		o.wantADown(t, alone, "while it may be catching up")
		o.run(50 * time.Millisecond)
		o.wantADown(t, true, "after that")
	}
}
