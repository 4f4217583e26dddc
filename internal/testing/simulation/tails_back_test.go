package simulation

import (
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/format"
	"example.com/baton/internal/storage/history"
)

// v0.4.1 knows no tails, and removes the files whose names end in .tmp when it starts.
func TestATailUnderALimitOnAgeGoesWithANodeThatGoesBack(t *testing.T) {
	layout := threeNeeded
	layout.Level = format.Level4
	playTails(t, layout, 2, 16*roleLimit, func(c *cluster) {
		last := c.cutPowerUnderAWrite("4111-1111")
		last.end(false)
		last.start()
		c.expect(c.settle())
		c.expectSetAside(last, history.IsTail, "4111-1111")
		if slices.ContainsFunc(last.Disk().Files(), func(name string) bool { return history.IsTail(name) && !strings.HasSuffix(name, ".tmp") }) {
			c.violate("v0.4.1 would keep a tail among %s", last.Disk().Files())
		}
	})
}
