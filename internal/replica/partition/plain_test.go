package partition_test

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
)

// takesShortWay reports whether a write could begin that way, and whether a glance could.
func (n *node) takesShortWay() (ways [2]bool) {
	var txn partition.Txn
	if ways[0] = n.BeginPlain(&txn, 0, admit.Grow, n.request(new(bell))); ways[0] {
		txn.Abort(false)
	}
	if keys, _ := n.BeginGlance(n.request(new(bell))); keys != nil {
		ways[1] = true
		n.DropGlance()
	}
	return ways
}

func TestACopyIsPlainOnlyWhileNothingRareGoesOn(t *testing.T) {
	k, a, b, _, _ := start(t, 2)
	var long partition.Txn
	for _, rare := range []struct {
		name       string
		begin, end func()
	}{
		{"a pause", func() { a.Pause(1, k.now.Add(time.Second)) }, func() { a.Resume(1, nowMs) }},
		{"a shortage", func() { a.full = admit.Memory; a.tick() }, func() { a.full = admit.None; a.tick() }},
		{"a long command", func() { a.Begin(&long, 0, admit.Read, a.request(new(bell))); long.Detach() }, func() { long.Abort(true) }},
		{"no permit", func() { a.keeper.Env.Permit.Set(k.now) }, func() { a.keeper.Env.Permit.Set(0) }},
		{"another active", func() { k.epoch(partmap.Failover, set(b, a)); a.learn() }, func() {
			k.settle(a, b)
			k.epoch(partmap.Failover, set(a, b))
			k.settle(a, b)
		}},
	} {
		want(t, "before "+rare.name, a.takesShortWay(), [2]bool{true, true})
		rare.begin()
		want(t, "with "+rare.name, a.takesShortWay(), [2]bool{})
		rare.end()
	}
	want(t, "in the end", a.takesShortWay(), [2]bool{true, true})
}
