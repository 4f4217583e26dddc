package partition_test

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
)

// A snapshot of nothing would leave the new copy empty, and so due for another refill.
func TestAnActiveThatHasSavedNothingSendsANewCopyItsLog(t *testing.T) {
	k, a, b, _, _ := start(t, 1)
	k.change(partmap.Command{Level: format.Level4})
	a.HearLevel(k.current)
	a.SetLongBytes(1)
	k.epoch(partmap.Created, set(a), b)
	k.settle(a, b)
	want(k, "the saved point", a.Marks().Saved, 0)
	want(k, "whether it was refilled", b.refill, false)
	want(k, "the end of its log", b.Marks().Last, a.Marks().Last)
}
