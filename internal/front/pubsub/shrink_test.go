package pubsub

import (
	"runtime"
	"strconv"
	"testing"
)

func TestAnIndexGivesMemoryBackAsItEmpties(t *testing.T) {
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	var x Index[int]
	before, kept := live(), Topic{Kind: Channel, Name: "kept"}
	x.Add(kept, 0)
	var members []*Member[int]
	for i := range 200_000 {
		members = append(members, x.Add(Topic{Kind: Channel, Name: strconv.Itoa(i)}, i))
	}
	for _, m := range members {
		x.Remove(m)
	}
	if held := live() - before; held > 1<<20 || x.Find(kept) == nil {
		t.Errorf("it holds %d KiB, and %v", held>>10, x.Find(kept))
	}
}
