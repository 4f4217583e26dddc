package controller

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
)

func TestTheFirstCommandLeavesLevel3AndNamesTheUnheardUntilTheyReturn(t *testing.T) {
	o := newBoard(c, d, e)
	unfenced := func() (ids []partmap.NodeID) {
		for _, n := range o.m.Nodes {
			if n.Unfenced {
				ids = append(ids, n.ID)
			}
		}
		return ids
	}
	o.m.Raised, o.Controller = nil, New(o.Config, o.now)
	o.kill(a, b)
	if first, _ := o.Decide(o.m, o.now); first == nil || first.Level != format.Oldest {
		t.Fatalf("the first command is %+v", first)
	}
	o.Controller = New(o.Config, o.now)
	o.restart(c, d, e)
	o.run(5 * time.Second)
	if got := unfenced(); o.m.Level() != format.Oldest || !slices.Equal(got, []partmap.NodeID{a, b}) {
		t.Errorf("at level %d, %v are unfenced", o.m.Level(), got)
	}
	o.restart(a, b)
	o.run(time.Second)
	if got := unfenced(); got != nil {
		t.Errorf("once all are back, %v are unfenced", got)
	}
}
