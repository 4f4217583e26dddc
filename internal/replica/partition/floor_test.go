package partition_test

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
)

// A plain power cut may lose any other record, and the partition would then wait for an operator.
func TestAFloorIsASavedRecord(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.change(partmap.Command{Level: format.Level5})
	for _, n := range k.nodes {
		n.HearLevel(k.current)
	}
	k.epoch(partmap.Settle, set(a, b, c))
	k.settle(a, b, c)
	k.save(a, b, c)
	saved := a.Marks().Saved
	a.write()
	a.tick()
	floor, ok := a.Floor()
	want(t, "the active has a floor", ok, true)
	want(t, "the floor", floor.Index, saved)
	want(t, "the log goes on", a.Marks().Last > saved, true)
	b.tick()
	_, ok = b.Floor()
	want(t, "a replica has one", ok, false)
}
