package controller

import (
	"errors"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

func TestAStandbyStepsOnceToThePrimarysTime(t *testing.T) {
	for name, c := range map[string]struct {
		aheadMs  []int64
		oldNode  bool
		wantedMs int64
	}{
		"its clocks are behind":     {aheadMs: []int64{-60_000, -60_000}, wantedMs: 60_000},
		"its clocks are ahead":      {aheadMs: []int64{60_000, 60_000}, wantedMs: -60_000},
		"its nodes are yet to step": {aheadMs: []int64{60_000, 60_000, 60_000, 60_000, 60_000}, wantedMs: -60_000},
		"its clocks are near":       {aheadMs: []int64{300, 300}},
		"one mark was late":         {aheadMs: []int64{0, 13_000, 0}},
		"a node would not step":     {aheadMs: []int64{60_000, 60_000}, oldNode: true},
	} {
		o := newStandby(t)
		for id, r := range o.reports {
			r.Steps = !c.oldNode || id != b
		}
		o.run(10 * time.Second)
		for i, ahead := range c.aheadMs {
			q := o.mark(uint64(20 + i))
			q.Pairing.NowMs, q.Pairing.ArrivedMs = 100_000, 100_000+ahead
			if err := o.operate(q); err != nil {
				t.Fatal(err)
			}
			if r := o.m.Reign; r.AheadMs < ahead {
				t.Errorf("%s: it allows for %d ms, before the nodes have stepped", name, r.AheadMs)
			}
		}
		if o.m.SkewMs != c.wantedMs {
			t.Errorf("%s: the skew is %d ms", name, o.m.SkewMs)
		}
	}
}

func TestALoadingStandbyStepsToThePrimarysTimeToo(t *testing.T) {
	o := newStandby(t)
	for _, r := range o.reports {
		r.Steps = true
	}
	errs := o.operate(o.mirror(admin.Loading))
	for range 3 {
		q := o.pairing(admin.OpMark)
		q.Pairing.NowMs, q.Pairing.ArrivedMs = 100_000, 40_000
		errs = errors.Join(errs, o.operate(q))
	}
	if errs != nil || o.m.SkewMs != 60_000 {
		t.Errorf("the skew is %d ms: %v", o.m.SkewMs, errs)
	}
}
