package detect

import (
	"testing"
	"time"
)

// hiccup pauses each actor in turn, so seldom that the last stall has faded, and counts those that are suspected.
func (s *stage) hiccup(actors []*actor) (suspected int) {
	for _, a := range actors {
		a.suspectedAt, a.stoppedUntil = 0, s.now.Add(130*ms)
		if s.run(8 * time.Second); a.suspectedAt != 0 {
			suspected++
		}
	}
	return suspected
}

func TestHiccupsThatKeepComingAreNoLongerSuspected(t *testing.T) {
	s := newStage(3, true)
	if s.hiccup(s.actors)+s.hiccup(s.actors) == 0 {
		t.Fatal("the hiccups are too short to matter")
	}
	for round := range 6 {
		if n := s.hiccup(s.actors); n > 0 {
			t.Fatalf("%d are suspected in round %d", n, round)
		}
	}
	if s.run(150 * time.Second); s.Timeout() != s.timing.Timeout {
		t.Errorf("long after the last, the timeout is %v", s.Timeout())
	}
}

func TestOnePeersHiccupsDoNotRaiseTheTimeout(t *testing.T) {
	s := newStage(3, true)
	for round := range 5 {
		if s.hiccup(s.actors[:1]) == 0 {
			t.Fatalf("it is not suspected in round %d", round)
		}
	}
}

func TestShortHiccupsDoNotWearDownWhatLongOnesTaught(t *testing.T) {
	s := newStage(3, true)
	s.hiccup(s.actors)
	s.hiccup(s.actors)
	taught := s.Timeout()
	for range 4 {
		for _, a := range s.actors {
			s.stop(taught/3+s.timing.Beat, a)
			s.run(4 * time.Second)
		}
	}
	if s.run(10 * time.Second); s.Timeout() < taught {
		t.Errorf("the timeout has fallen from %v to %v", taught, s.Timeout())
	}
}

func TestOtherNodesMistakesRaiseTheTimeout(t *testing.T) {
	for name, c := range map[string]struct {
		peers, times int
		down, want   time.Duration
	}{
		"two peers":    {2, 1, 20 * ms, 140 * ms},
		"one peer":     {1, 4, 20 * ms, 50 * ms},
		"real outages": {2, 4, time.Second, 50 * ms},
	} {
		s := newStage(3, true)
		for range c.times {
			for _, a := range s.actors[:c.peers] {
				a.Acquit(c.down, s.now)
				s.run(5 * time.Second)
			}
		}
		if s.Timeout() != c.want {
			t.Errorf("%s: the timeout is %v, want %v", name, s.Timeout(), c.want)
		}
	}
}

func TestTwoFalseFailoversAnywhereRaiseTheTimeoutForTenMinutes(t *testing.T) {
	for name, c := range map[string]struct {
		second          uint64
		gap, down, want time.Duration
	}{
		"two nodes":      {2, time.Minute, 20 * ms, 200 * ms},
		"one node twice": {1, time.Minute, 20 * ms, 50 * ms},
		"one hiccup":     {2, 10 * ms, 20 * ms, 50 * ms},
		"real outages":   {2, time.Minute, time.Second, 50 * ms},
		"far apart":      {2, 11 * time.Minute, 20 * ms, 50 * ms},
	} {
		s := newStage(3, true)
		s.AcquitAny(1, c.down, s.now)
		s.run(c.gap)
		s.AcquitAny(c.second, c.down, s.now)
		if s.run(time.Second); max(s.Timeout(), s.timing.Timeout) != c.want {
			t.Errorf("%s: the timeout is %v, want %v", name, s.Timeout(), c.want)
		}
	}
}

func TestMachinesThatEachStopOnceAMinuteAreSuspectedOnlyTwice(t *testing.T) {
	s, suspected := newStage(3, true), 0
	for range 10 {
		suspected += s.hiccup(s.actors)
		s.run(36 * time.Second)
	}
	if suspected != 2 {
		t.Errorf("%d were suspected", suspected)
	}
}

func TestOneHiccupOfTwoPeersDoesNotRaiseTheTimeout(t *testing.T) {
	s := newStage(4, true)
	s.stop(130*ms, s.actors[:2]...)
	if s.run(8 * time.Second); s.actors[0].suspectedAt == 0 || s.actors[1].suspectedAt == 0 || s.Timeout() != s.timing.Timeout {
		t.Errorf("they were suspected at %v and %v, and the timeout is %v", s.actors[0].suspectedAt, s.actors[1].suspectedAt, s.Timeout())
	}
}
