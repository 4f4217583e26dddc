package partition

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/store"
)

func TestACopyThatWasAskedBackStatesNoTrimForAge(t *testing.T) {
	c, m := seeker(piece(1, 1, 10))
	c.env.Arena = store.NewArena()
	t.Cleanup(c.env.Arena.Close)
	c.entry = &partmap.Entry{Epoch: 2, Set: []partmap.Member{{Node: 2}}}
	m.Entries[0] = c.entry
	for _, now := range []time.Duration{1, time.Hour} {
		c.upkeep().Outdated(upkeep.Outlook{Map: m, Now: host.Instant(now), PresentMs: 1 << 40, Doubted: func(partmap.NodeID) bool { return false }}, upkeep.Age(time.Minute))
	}
	removal := c.NewRemoval(c.entry)
	if _, outdated := removal.Outdated(); !outdated {
		t.Error("the removal of a copy that was left behind is not for its age")
	}
	c.joined = 3 // before the next tick
	if _, outdated := removal.Outdated(); outdated {
		t.Error("a removal that will be refused counts as a trim")
	}
}
