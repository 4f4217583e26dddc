package partition

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/store"
)

func TestACopyThatWasAskedBackStatesNoTrimForAge(t *testing.T) {
	c, _ := seeker(piece(1, 1, 10))
	c.env.Arena = store.NewArena()
	t.Cleanup(c.env.Arena.Close)
	c.entry, c.upkeep.outdated = &partmap.Entry{Epoch: 2}, true
	removal := c.NewRemoval(c.entry)
	if _, outdated := removal.Outdated(); !outdated {
		t.Error("the removal of a copy that was left behind is not for its age")
	}
	c.joined = 3 // before the next tick
	if _, outdated := removal.Outdated(); outdated {
		t.Error("a removal that will be refused counts as a trim")
	}
}
