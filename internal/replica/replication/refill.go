package replication

// A large snapshot takes seconds to fetch, and any change of a partition's roles starts an epoch. But a snapshot holds
// only saved records, which every later active has too. So a refill goes on through new epochs, and when the new active
// asks for a refill as well, this one is its answer.
//
// The copy is replaced only while it follows an active that has asked for that and still waits. So it never gives up
// records that it has acknowledged or answered a recovery with.

import (
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// refill is a snapshot that is being fetched.
type refill struct {
	first *partition.Intake
	line  uint64 // of the map when it began
	conn  *peer.Conn
	// later are the other intakes that have asked for a refill since. Links.mu guards it.
	later []*partition.Intake
}

// usefulUnder reports that a map wants the copy, has given up none of the snapshot's records, and still counts on its source.
func (r *refill) usefulUnder(m *partmap.Map, self partmap.NodeID) bool {
	p, epoch, source := r.first.Copy().ID(), r.first.Epoch(), r.first.Active()
	e := m.Entries[p]
	if m.Line != r.line {
		return false
	}
	trusted := m.Live(source) && slices.Contains(e.Set, source) && (e.Active == source || !m.Node(source.Node).Shunned)
	return e.Epoch <= epoch || e.Holds(self) && m.LossEpoch(p) <= epoch && trusted
}

// joinRefill leaves a job to its copy's refill, and reports whether it could.
func (ls *Links) joinRefill(j job) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	r := ls.refills[j.intake.Copy().ID()]
	if r == nil || j.kind != partition.Refill {
		return false
	}
	r.later = append(r.later, j.intake)
	return true
}

// abandonRefills breaks off those that match, even if their sources are silent.
func (ls *Links) abandonRefills(match func(*refill) bool) {
	var abandoned []*refill
	ls.mu.Lock()
	for _, p := range slices.Sorted(maps.Keys(ls.refills)) {
		if r := ls.refills[p]; match(r) {
			abandoned = append(abandoned, r)
			delete(ls.refills, p)
		}
	}
	ls.mu.Unlock()
	for _, r := range abandoned {
		_ = r.conn.Close()
	}
}

func (f *filler) startRefill(to *partition.Intake) *refill {
	r := &refill{first: to, line: f.Map().Line, conn: f.conn}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.refills[to.Copy().ID()] = r
	return r
}

// closeRefill lets no more jobs join a refill, and returns the intakes of those that have.
func (f *filler) closeRefill(r *refill) []*partition.Intake {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.refills, func(_ record.PartitionID, other *refill) bool { return other == r })
	return r.later
}

// fetchSnapshot replaces the copy, and returns the intake that it did so for.
func (f *filler) fetchSnapshot(r *refill, q bulkRequest) (*partition.Intake, error) {
	var base history.Base
	if err := f.conn.SendValue(q); err != nil {
		return nil, err
	}
	if err := base.ReadBlocks(f.conn.Receive); err != nil {
		return nil, err
	}
	swap := r.first.NewRefill(base)
	in := f.Keeper.Install(swap)
	defer in.Discard()
	in.AwaitRoom = func() { f.awaitRoom(q.Partition) }
	class := scheduler.Urgent
	for {
		frame, err := f.conn.Receive()
		if err != nil {
			return nil, err
		}
		if len(frame) < len(advice{}) {
			break
		}
		block := frame[len(advice{}):]
		in.AwaitRoom()
		f.noteInflow()
		class = advice(frame).heed(f.scheduler)
		f.scheduler.Run(class, func(j *scheduler.Job) {
			err = in.Add(block)
			j.Step(len(block))
		})
		if err != nil {
			return nil, err
		}
	}
	f.endInflow()
	to := f.awaitAsker(r)
	if to == nil {
		return nil, partition.ErrEpochChanged
	}
	to.TakeRefill(swap)
	defer f.scheduler.Book(class, f.host.Now(), 0) // Commit only waits for syncs, so it is charged afterwards and takes no turn
	return to, in.Commit()
}

// awaitAsker returns the intake that is waiting for a refill. Between two epochs there is none for a moment.
func (f *filler) awaitAsker(r *refill) *partition.Intake {
	if r.first.Current() {
		return r.first
	}
	for until := f.host.Now().Add(partition.ParkTime); f.host.Now() < until; f.host.Sleep(time.Millisecond) {
		f.mu.Lock()
		later, open := r.later, f.refills[r.first.Copy().ID()] == r
		f.mu.Unlock()
		m := f.Map()
		if !open || !r.usefulUnder(m, f.Endpoint.Member.Node) {
			return nil
		}
		for _, to := range later {
			if to.Current() && m.Entries[to.Copy().ID()].Epoch >= to.Epoch() { // an older map may hide a forced recovery
				return to
			}
		}
	}
	return nil
}
