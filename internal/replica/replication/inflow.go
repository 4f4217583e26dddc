package replication

// A node's fills share one pace. If they all ran at once, none would end before the last, and each source would keep
// a snapshot open and its history pinned for all that time. So only a few snapshots and stretches of older history flow
// in at once, and none begins while a more urgent one is flowing.
//
// One that has stopped does not count, and nor does one that has failed before, so a frozen, busy or failing source holds
// up no other. What a partition needs before it can serve never waits, and nor does a copy that only lacks some records.

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/storage/record"
)

const (
	// An inflow has stopped if nothing has come for stoppedAfter.
	stoppedAfter = 250 * time.Millisecond
	// turnPause is how often a filler looks whether its turn has come.
	turnPause = 5 * time.Millisecond
)

// inflow is a snapshot, or some older history, that a filler is receiving.
type inflow struct {
	class   scheduler.Class
	movedAt atomic.Int64
}

// flowing counts the inflows that are more urgent than a class, and those of it. Links.mu must be held.
func (ls *Links) flowing(class scheduler.Class) (above, beside int) {
	now := ls.host.Now()
	for _, in := range ls.inflows {
		switch {
		case now.Sub(host.Instant(in.movedAt.Load())) >= stoppedAfter:
		case in.class < class:
			above++
		case in.class == class:
			beside++
		}
	}
	return above, beside
}

// outranked reports that a source's next work must wait for more urgent inflows. It then needs only one filler.
func (ls *Links) outranked(n next) bool {
	above, _ := ls.flowing(n.class)
	return n.flows && above > 0
}

func (ls *Links) hasTurn(n next) bool {
	above, beside := ls.flowing(n.class)
	most := 2 * scheduler.Places(len(ls.Workers)) // so that the places stay busy while some wait for the network
	return !n.flows || n.class == scheduler.Urgent || above == 0 && beside < most
}

func (f *filler) awaitTurn() error {
	if f.host.Now().Sub(host.Instant(f.inflow.movedAt.Load())) > fillerTimeout {
		f.hangUp() // before the supplier does
	}
	f.host.Sleep(turnPause)
	return nil
}

// beginInflow needs Links.mu too. It returns the work, which then ends the inflow.
func (f *filler) beginInflow(class scheduler.Class, p record.PartitionID, work func() error) func() error {
	f.inflow.class = class
	if f.noteInflow(); f.failedFrom[p] != f.source.id {
		f.inflows = append(f.inflows, &f.inflow)
	}
	return func() error {
		began := f.inflow.movedAt.Load()
		err := work()
		f.endInflow()
		f.mu.Lock()
		defer f.mu.Unlock()
		if err != nil {
			f.failedFrom[p] = f.source.id
		} else if f.inflow.movedAt.Load() != began { // or it was only a job of a past epoch
			delete(f.failedFrom, p)
		}
		return err
	}
}

func (f *filler) noteInflow() { f.inflow.movedAt.Store(int64(f.host.Now())) }

// endInflow does nothing if the filler has none.
func (f *filler) endInflow() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.inflows = slices.DeleteFunc(f.inflows, func(in *inflow) bool { return in == &f.inflow })
}
