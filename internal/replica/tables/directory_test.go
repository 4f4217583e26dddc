package tables

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/baton/internal/storage/record"
)

func TestADirectoryAgreesWithAMapAsItGrowsAndShrinks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	ids := make([]record.RequestID, 300)
	for i := range ids {
		ids[i] = record.RequestID(random.Uint64()>>1 | 1)
	}
	var d directory
	model := map[record.RequestID]*requester{}
	for _, putsInTen := range []int{9, 5, 0, 1, 7, 0} {
		for range 4000 {
			if id := ids[random.IntN(len(ids))]; random.IntN(10) < putsInTen {
				model[id] = &requester{id: id}
				d.put(model[id])
			} else if model[id] != nil {
				delete(model, id)
				d.delete(id)
			}
			for _, id := range ids[:60] {
				if d.find(id) != model[id] {
					t.Fatalf("id %d is %v, and should be %v", id, d.find(id), model[id])
				}
			}
		}
		all := slices.Collect(d.all())
		if len(all) != len(model) || d.count != len(model) || slices.ContainsFunc(all, func(q *requester) bool { return model[q.id] != q }) {
			t.Fatalf("it lists %d and counts %d, of %d", len(all), d.count, len(model))
		}
		if d.find(0) != nil || len(d.slots) > max(8*d.count, leastSlots) {
			t.Fatalf("it finds %v for id 0, and has %d slots for %d ids", d.find(0), len(d.slots), d.count)
		}
	}
}
