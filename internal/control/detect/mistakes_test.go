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
	if s.run(time.Minute); s.Timeout() != s.timing.Timeout {
		t.Errorf("a minute after the last, the timeout is %v", s.Timeout())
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
