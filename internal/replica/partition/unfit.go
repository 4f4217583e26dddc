package partition

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
)

// What an unfit copy does. keys/unfit.go says how it becomes one.

func (c *Copy) unfit() bool { return c.keys.Unfit(&c.log) }

// tickUnfit has an unfit member answer for a forced recovery, and report itself as stalled so that it loses its role. It
// waits before that, since the next active may be unfit too.
func (c *Copy) tickUnfit(t *Tick, d *Duties) {
	if !c.unfit() || c.entry.Epoch != c.seal || !slices.Contains(c.entry.Set, c.env.Self) {
		return
	}
	d.Answers = append(d.Answers, c.answer(c.seal))
	if c.lead != nil && t.Now.Sub(c.lead.began) > stallTime || c.follow != nil && t.Now.Sub(c.follow.began) > 2*stallTime {
		d.Stalls = append(d.Stalls, partmap.Stall{Partition: c.id, Epoch: c.seal, Node: c.env.Self.Node})
	}
}

// wantsRefill reports that the copy is unfit, and that nobody counts on its log. It asks once in an epoch, since the
// active's snapshot may be from before the record.
func (f *Intake) wantsRefill() bool {
	c := f.copy
	return c.unfit() && !slices.Contains(c.entry.Set, c.env.Self) && c.keepsLogIn != f.epoch
}
