package admit

import (
	"testing"
	"time"

	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/platform/host"
)

func TestTheAnswersAfterAStallDoNotGrowAWindowWhicheverComesFirst(t *testing.T) {
	const old, young, weight = 700 * time.Millisecond, 100 * time.Millisecond, 100 << 10
	for _, order := range [][]time.Duration{{old, old, old, young}, {young, old, old, old}, {young, young, young, young}} {
		config := base.Config{Workers: 1, Timeout: base.DefaultTimeout}
		turns, win := &Turns{Thread: &base.Thread{Process: &base.Process{Config: config}, Now: host.Instant(time.Hour)}}, new(Window)
		win.Burden(5*weight, turns.Now)
		turns.Now = turns.Now.Add(old)
		for _, took := range order {
			turns.NoteMoved(win, weight, took)
		}
		if grown := turns.SizeOf(win) - LeastHeavy; grown > 2*weight {
			t.Errorf("after answers that took %v it grew by %d", order, grown)
		}
	}
}

func TestACrossingThatHasStoodInLineThroughAPauseNeedsNoTimeForAnother(t *testing.T) {
	const pause = 1300 * time.Millisecond
	config := base.Config{Workers: 1, Timeout: base.DefaultTimeout, RefuseAfter: 300 * time.Millisecond}
	turns := &Turns{Thread: &base.Thread{Process: &base.Process{Config: config}, Now: host.Instant(time.Hour)}, Waiting: 2 * Crowd}
	credit, win := &Credit{limitedAt: turns.Now}, &Window{OfHome: true, pace: pace{answerTime: pause}}
	turns.Excuse(pause, turns.Now.Add(-pause))
	turns.Now = turns.Now.Add(30 * time.Millisecond)
	if needed := turns.TimeNeeded(credit, win, 0); needed >= config.Timeout-pause {
		t.Errorf("just after the pause it needs %v", needed)
	}
	turns.Now = turns.Now.Add(pause)
	if needed := turns.TimeNeeded(credit, win, 0); needed < config.Timeout-pause {
		t.Errorf("when answers have stayed slow it needs only %v", needed)
	}
}
