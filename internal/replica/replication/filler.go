package replication

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

const (
	// retryPause follows a failed job, so that a source that keeps failing is not asked in a tight loop.
	retryPause = 50 * time.Millisecond
	// A small copy's fill is mostly waiting for syncs, so a source with work has several fillers: one in any case, up
	// to fillersPerSource while the node has fewer than fillersPerNode, and twice as many for urgent fills.
	fillersPerSource, fillersPerNode = 4, 8
	// fillBacklogBytes is how far a fill lets the journal fall behind, since members' records queue behind its own.
	fillBacklogBytes = 1 << 20
)

// job brings a copy level with its active.
type job struct {
	intake *partition.Intake
	kind   partition.Kind // Fill or Refill
	// makesRoom says that other fills may be waiting for this one (room.go).
	makesRoom bool
}

// source is the work that waits for one node. Links.mu guards it.
type source struct {
	id      partmap.NodeID
	fills   []job
	older   []*partition.Fetch
	fillers int
}

// filler fetches from one source, for one copy at a time. It has a thread and a connection.
type filler struct {
	*Links
	source *source
	conn   *peer.Conn
	turn   hugeTurn
	inflow inflow

	shrinks bool // see noteShrinking
}

func (ls *Links) fill(j job) {
	if ls.joinRefill(j) {
		return
	}
	ls.abandonRefills(func(r *refill) bool { return r.first.Copy() == j.intake.Copy() })
	m, c := ls.Map(), j.intake.Copy()
	j.makesRoom = c.IsOldDatabase(m) && (m.IsCache(c.ID()) || j.kind == partition.Fill)
	ls.enqueue(j.intake.Active().Node, ls.classOf(j), func(s *source) { s.fills = append(s.fills, j) })
}

// enqueue has add give a source work, and starts another filler if it may have one.
func (ls *Links) enqueue(id partmap.NodeID, class scheduler.Class, add func(*source)) {
	ls.mu.Lock()
	s := cmp.Or(ls.sources[id], &source{id: id})
	ls.sources[id] = s
	add(s)
	var f *filler
	if ls.mayFill(s, class) {
		f = ls.newFiller(s)
	}
	ls.mu.Unlock()
	if f != nil {
		ls.host.Go(f.run)
	}
}

func (ls *Links) newFiller(s *source) *filler {
	s.fillers, ls.fillers = s.fillers+1, ls.fillers+1
	return &filler{Links: ls, source: s, turn: hugeTurn{links: ls, all: &ls.hugeIn}}
}

// passOnPlace gives the place of a filler that has ended to the source with the most work for each filler. The first
// sources to have work take most places, so the last would otherwise do all of theirs with one.
func (ls *Links) passOnPlace() {
	ls.mu.Lock()
	var neediest *source
	most := 0.0
	for _, id := range slices.Sorted(maps.Keys(ls.sources)) {
		s := ls.sources[id]
		need := float64(len(s.fills)+len(s.older)) / float64(max(s.fillers, 1))
		if need > most && ls.mayFill(s, scheduler.Classes) && !ls.outranked(ls.nextOf(s)) {
			neediest, most = s, need
		}
	}
	var f *filler
	if neediest != nil && !ls.stopped.Load() {
		f = ls.newFiller(neediest)
	}
	ls.mu.Unlock()
	if f != nil {
		ls.host.Go(f.run)
	}
}

func (ls *Links) mayFill(s *source, class scheduler.Class) bool {
	return s.fillers == 0 || s.fillers < fillersPerSource && ls.fillers < fillersPerNode || class == scheduler.Urgent && s.fillers < 2*fillersPerSource
}

func (ls *Links) classOf(j job) scheduler.Class {
	m, p := ls.Map(), j.intake.Copy().ID()
	if j.makesRoom || m.Entries[p].Epoch < j.intake.Epoch() { // or this node's map is too old to tell
		return scheduler.Urgent
	}
	return classOf(m, p, ls.Endpoint.Member)
}

// next is the work that a source should do next.
type next struct {
	fill, older int // its place in one of those lists, and -1 in the other; or in both if there is no work
	class       scheduler.Class
	flows       bool // it is an inflow
}

// nextOf puts fills before older history. Within a class, a copy that only lacks some records comes first.
func (ls *Links) nextOf(s *source) next {
	n := next{fill: -1, older: -1, class: scheduler.Classes}
	for i, j := range s.fills {
		if class, flows := ls.classOf(j), j.kind == partition.Refill; class < n.class || class == n.class && n.flows && !flows {
			n.fill, n.class, n.flows = i, class, flows
		}
	}
	if n.fill < 0 && len(s.older) > 0 {
		n.older = max(0, slices.IndexFunc(s.older, func(o *partition.Fetch) bool { return o.Urgent }))
		n.class, n.flows = scheduler.Move, !s.older[n.older].Urgent
	}
	return n
}

// take returns the next piece of work, or nil to end the filler.
func (f *filler) take() (work func() error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := f.source
	s.fillers, f.fillers = s.fillers-1, f.fillers-1
	n := f.nextOf(s)
	var p record.PartitionID
	switch {
	case !f.mayFill(s, n.class) || s.fillers > 0 && f.outranked(n):
		return nil
	case !f.hasTurn(n):
		work, n.flows = f.awaitTurn, false
	case n.fill >= 0:
		j := s.fills[n.fill]
		s.fills = slices.Delete(s.fills, n.fill, n.fill+1)
		p, work = j.intake.Copy().ID(), func() error { return f.bringLevel(j) }
	case n.older >= 0:
		o := s.older[n.older]
		s.older = slices.Delete(s.older, n.older, n.older+1)
		p, work = o.Partition(), func() error { return f.fetchOlder(o) }
	default:
		if s.fillers == 0 {
			delete(f.sources, s.id)
		}
		return nil
	}
	if n.flows {
		work = f.beginInflow(n.class, p, work)
	}
	s.fillers, f.fillers = s.fillers+1, f.fillers+1
	return work
}

func (f *filler) run() {
	defer f.passOnPlace()
	defer f.hangUp()
	for work := f.take(); work != nil && !f.stopped.Load(); work = f.take() {
		err := work()
		f.turn.end()
		if err != nil {
			f.Log.Debug("fill failed", "from", f.Map().Name(f.source.id), "error", err)
			f.hangUp()
		}
	}
}

func (ls *Links) mostBacklog() int64 {
	if ls.Map().SavesSlowly(ls.Endpoint.Member.Node) {
		return partition.SlowBatches * fillBacklogBytes
	}
	return fillBacklogBytes
}

// outrunsFollower reports that a copy which only follows has yet to apply much of what it has fetched.
func (ls *Links) outrunsFollower(to *partition.Intake) bool {
	m := ls.Map()
	return m.DoesWithout(m.Entries[to.Copy().ID()], ls.Endpoint.Member.Node) && to.HasBacklog()
}

func (f *filler) connect() (err error) {
	if f.conn != nil {
		return nil
	}
	node := f.Map().Node(f.source.id)
	if node == nil {
		return errors.New("the source is not in this node's map")
	}
	if f.conn, err = f.Endpoint.Dial(node.PeerAddr, node.ID, peer.Bulk); err == nil {
		f.conn.SetTimeout(fillerTimeout)
		f.conn.Holds = f.turn.next
	}
	return err
}

func (f *filler) hangUp() {
	if f.conn != nil {
		_ = f.conn.Close()
		f.conn = nil
	}
}

func (f *filler) bringLevel(j job) error {
	to := j.intake
	if !to.Current() {
		return nil // its epoch has ended while it waited
	}
	defer to.EndFill()
	q := bulkRequest{Partition: to.Copy().ID(), Epoch: to.Epoch()}
	err := f.connect()
	if err == nil && j.kind == partition.Refill {
		r := f.startRefill(to)
		to, err = f.fetchSnapshot(r, q)
		for _, later := range f.closeRefill(r) {
			defer later.EndFill()
		}
	}
	// A new active says what it wants once it hears where the copy stands.
	for more := err == nil && to.Active() == j.intake.Active(); err == nil && more; {
		more, err = f.fetchRecords(to, &q)
	}
	if err == nil {
		return nil
	}
	if j.intake.Current() {
		f.host.Sleep(retryPause)
	}
	return fmt.Errorf("partition %d: %w", q.Partition, err)
}

// fetchRecords takes one answer, and reports whether it had any. The log may have grown since it ended.
func (f *filler) fetchRecords(to *partition.Intake, q *bulkRequest) (more bool, err error) {
	if q.Index, err = to.Next(); err != nil {
		return false, err
	}
	q.Want, q.Epoch = wantRecords, to.Epoch()
	err = f.conn.SendValue(q)
	bytesAtFirst := to.Copy().SnapshotNeed().DataBytes
	defer f.noteShrinking(false)
	for next := q.Index; err == nil && !f.stopped.Load(); {
		s, h, failed := receiveStretch(f.conn)
		switch {
		case failed != nil || s.Empty():
			return next > q.Index, failed
		case s.First != next:
			return false, fmt.Errorf("asked for record %d, and was sent %d: %w", next, s.First, record.ErrMalformed)
		}
		for (f.Keeper.Journal.Backlog() > f.mostBacklog() || f.Keeper.Overrun() || f.outrunsFollower(to)) && !f.stopped.Load() {
			f.host.Sleep(time.Millisecond)
		}
		f.noteShrinking(to.Copy().SnapshotNeed().DataBytes < bytesAtFirst)
		f.awaitRoom(q.Partition)
		f.scheduler.Run(h.Advice.heed(f.scheduler), func(j *scheduler.Job) {
			err = to.Fill(&s)
			j.Step(len(s.Run))
		})
		next, q.Until = s.Last+1, cmp.Or(q.Until, s.Saved)
	}
	return false, err
}
