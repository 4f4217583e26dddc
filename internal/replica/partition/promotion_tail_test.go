package partition_test

import (
	"slices"
	"testing"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

func TestAPromotionSetsTheRecordsPastItsMarkAside(t *testing.T) {
	east, west := loaded(t)
	marked := record.Seq(east.written)
	east.save(east.set...)
	east.save(east.set...)
	west.push(east, 0)
	west.settle(west.nodes...)
	west.promote()
	west.run(30, west.nodes...)
	want(t, "the value", west.value(), int(marked))

	var setAside []record.Seq
	disk := west.set[0].disk()
	for _, name := range slices.DeleteFunc(must(disk.List()), func(name string) bool { return !history.IsTail(name) }) {
		want(t, "opening the tail", history.ReadOrphan(disk, name, func(r *history.OrphanReader) {
			want(t, "the last change that was kept", r.Kept, marked)
			want(t, "reading the tail", r.Visit(nil, func(_ record.Index, rec record.Record) error {
				setAside = append(setAside, rec.Seq())
				return nil
			}), nil)
		}), nil)
	}
	if !slices.Equal(setAside, []record.Seq{marked + 1, marked + 2}) {
		t.Errorf("with a mark at change %d, it has set aside %v", marked, setAside)
	}
}

func TestAPromotionServesThoughItsTailHasNoRoom(t *testing.T) {
	east, west := loaded(t)
	marked := east.written
	east.save(east.set...)
	west.push(east, 0)
	west.settle(west.nodes...)
	disk := west.set[0].machine.Disk()
	disk.Capacity = disk.Used()
	west.promote()
	west.set[0].HearMap(west.current)
	west.run(30, west.nodes...)
	want(t, "the epoch that has opened", west.set[0].Marks().Opened, west.current.Entries[0].Epoch)
	want(t, "the value", west.value(), marked)
}
