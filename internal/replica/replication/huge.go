package replication

// A step of a fill is one record or block, which may take 32 MiB at each end, and a node runs many fills at once. So huge
// steps take turns, within a part of the budget for large records. Sending and receiving have a part each: two nodes
// that fill each other would otherwise each hold the turn that the other's sending needs.

import (
	"sync/atomic"
	"time"

	"example.com/baton/internal/replica/partition"
)

// hugePatience bounds the wait for a turn, since a frozen peer may be holding it.
const hugePatience = fillerTimeout / 2

// hugeTurn is one thread's share of the memory for huge steps in one direction.
type hugeTurn struct {
	links *Links
	all   *atomic.Int64
	own   int64
}

// next ends the last step, and waits until there is room for one of so many bytes.
func (t *hugeTurn) next(bytes int) {
	t.end()
	h, budget := t.links.host, t.links.Keeper.Env.LargeBudget/2
	if bytes <= partition.HugeBytes || budget == 0 {
		return
	}
	t.own = int64(bytes)
	for until := h.Now().Add(hugePatience); ; {
		h.Sleep(time.Millisecond) // first, so that a waiter can come before the thread that has just had its turn
		others := t.all.Add(t.own) - t.own
		if others == 0 || others+t.own <= budget || h.Now() >= until {
			return
		}
		t.all.Add(-t.own)
	}
}

// keep is next for a thread that still holds its earlier steps. Only the first huge one waits.
func (t *hugeTurn) keep(bytes int) {
	if t.own == 0 {
		t.next(bytes)
		return
	}
	t.own += int64(bytes)
	t.all.Add(int64(bytes))
}

func (t *hugeTurn) end() {
	t.all.Add(-t.own)
	t.own = 0
}
