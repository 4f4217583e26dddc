package conn

import (
	"testing"
	"time"

	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/testing/simhost"
)

func TestACrowdConnectsInOrderAndKeepsNobodyWaiting(t *testing.T) {
	const crowd = 1001
	w := simhost.NewWorld(1)
	defer w.Close()
	h := w.NewMachine("m").Boot()
	l, err := loop.New(h)
	if err != nil {
		t.Fatal(err)
	}
	h.Go(l.Run)
	var d Turnover
	var regular *loop.Task
	passed, seen := 0, 0
	d.Init(l)
	regular = l.NewTask(func() {
		if passed-seen > turnoverGroup {
			t.Errorf("a regular client waited for %d of the crowd", passed-seen)
		}
		if seen = passed; seen < crowd {
			regular.Post()
		}
	})
	l.Do(func() {
		regular.Post()
		for i := range crowd {
			d.Add(func() {
				if passed++; passed != i+1 {
					t.Errorf("number %d passed in place %d", i+1, passed)
				}
			})
		}
	})
	if err := w.RunUntil(func() bool { return seen == crowd }, time.Minute); err != nil || seen != crowd {
		t.Fatalf("%d of %d passed: %v", seen, crowd, err)
	}
}
