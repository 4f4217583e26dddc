package changes

import (
	"slices"
	"testing"
	"time"
)

func TestAProcessStepsAsideEverMoreRarelyAndNotAgainDuringASnapshot(t *testing.T) {
	s := &stream{claimed: true, request: &request{}}
	g, now := &group{c: &Consumer{streams: []*stream{nil, s}}}, time.Now()
	s.delivered.NeedsSnapshot = true
	if !g.mayStepAside(now) {
		t.Fatal("the first time waits for a snapshot")
	}
	if g.stepAside(now); g.mayStepAside(now.Add(time.Minute)) {
		t.Error("a repeat cuts a snapshot short")
	}
	s.request.unreached = true // so that snapshot will not end
	var waits []int
	for range 7 {
		wait := 0
		for now = g.asideUntil; !g.mayStepAside(now); now = now.Add(time.Second) {
			wait++
		}
		g.stepAside(now)
		waits = append(waits, wait)
	}
	if want := []int{10, 20, 40, 80, 160, 320, 320}; !slices.Equal(waits, want) {
		t.Errorf("it waits %v s, want %v", waits, want)
	}
}

func TestNoRepeatCutsALongSnapshotShort(t *testing.T) {
	s := &stream{claimed: true, request: &request{}, delivered: Position{NeedsSnapshot: true}}
	g, now := &group{c: &Consumer{streams: []*stream{s}}}, time.Now()
	g.stepAside(now)
	for minutes := range 120 {
		if now = now.Add(time.Minute); g.mayStepAside(now) {
			t.Fatalf("it steps aside again after %d minutes", minutes+1)
		}
	}
	if s.delivered.NeedsSnapshot = false; !g.mayStepAside(now) {
		t.Error("it keeps its share after the snapshot")
	}
}
