package controller

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/replica/admit"
)

func TestASlowNodeFollowsOnlyUntilItIsFull(t *testing.T) {
	fillUp := func(o *board, shortage admit.Shortage) {
		o.reports[a].Defers = true
		o.findSlow(admin.SlowDisk, c, a)
		o.run(time.Second)
		o.reports[c].Full = shortage
		o.run(time.Second)
	}
	checkRows(t, []row{
		{"its memory", func(o *board) { fillUp(o, admit.Memory) }, "ab: fill"},
		{"its disk", func(o *board) { fillUp(o, admit.Disk) }, "ab: fill"},
		{"a trim will make room", func(o *board) { fillUp(o, admit.AwaitsTrim) }, "ab +c: shrink"},
		{"it does not start again for the room that stopping makes", func(o *board) {
			fillUp(o, admit.Memory)
			o.reports[c].Full = admit.None
		}, "ab: fill"},
		{"it does when it is next slow", func(o *board) {
			fillUp(o, admit.Memory)
			o.reports[c].Full, o.reports[a].Slow = admit.None, nil
			o.run(5 * time.Second)
			fillUp(o, admit.None)
		}, "ab +c: fill"},
	})
}
