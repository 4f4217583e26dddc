package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/peer"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// retryPause follows a failed job, so that a source that keeps failing is not asked in a tight loop.
const retryPause = 50 * time.Millisecond

// job brings a copy level with its active.
type job struct {
	intake *partition.Intake
	kind   partition.Kind // Fill or Refill
}

// filler fetches from one node, for one copy at a time. It has a thread while it has work.
// Fills come before older history, since a partition may be short of a copy.
type filler struct {
	*Links
	source partmap.NodeID
	fills  []job              // guarded by Links.mu
	older  []*partition.Fetch // likewise
	conn   *peer.Conn
}

func (ls *Links) fill(j job) {
	ls.enqueue(j.intake.Active().Node, func(f *filler) { f.fills = append(f.fills, j) })
}

// enqueue has add give work to a source's filler, and starts that if need be.
func (ls *Links) enqueue(source partmap.NodeID, add func(*filler)) {
	ls.mu.Lock()
	f, running := ls.fillers[source]
	if !running {
		f = &filler{Links: ls, source: source}
		ls.fillers[source] = f
	}
	add(f)
	ls.mu.Unlock()
	if !running {
		ls.host.Go(f.run)
	}
}

// take returns the next piece of work. If there is none, the filler has ended.
func (f *filler) take() (work func() error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.fills) > 0 {
		j := f.fills[0]
		f.fills = f.fills[1:]
		return func() error { return f.bringLevel(j) }
	}
	if len(f.older) > 0 {
		i := max(0, slices.IndexFunc(f.older, func(o *partition.Fetch) bool { return o.Urgent }))
		o := f.older[i]
		f.older = slices.Delete(f.older, i, i+1)
		return func() error { return f.fetchOlder(o) }
	}
	delete(f.fillers, f.source)
	return nil
}

func (f *filler) run() {
	defer f.hangUp()
	for work := f.take(); work != nil && !f.stopped.Load(); work = f.take() {
		if err := work(); err != nil {
			f.Log.Debug("fill failed", "from", f.Map().Name(f.source), "error", err)
			f.hangUp()
		}
	}
}

func (f *filler) connect() (err error) {
	if f.conn != nil {
		return nil
	}
	node := f.Map().Node(f.source)
	if node == nil {
		return errors.New("the source is not in this node's map")
	}
	if f.conn, err = f.Endpoint.Dial(node.PeerAddr, f.source, peer.Bulk); err == nil {
		f.conn.SetTimeout(bulkTimeout)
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
	if _, err := j.intake.Next(); err != nil {
		return nil // its epoch has ended while it waited
	}
	defer j.intake.EndFill()
	q := bulkRequest{Partition: j.intake.Copy().ID(), Epoch: j.intake.Epoch()}
	err := f.connect()
	if err == nil && j.kind == partition.Refill {
		err = f.fetchSnapshot(j.intake, q)
	}
	if err == nil {
		err = f.fetchRecords(j.intake, q)
	}
	if err == nil {
		return nil
	}
	if !errors.Is(err, partition.ErrEpochChanged) {
		f.host.Sleep(retryPause)
	}
	return fmt.Errorf("partition %d: %w", q.Partition, err)
}

func (f *filler) fetchSnapshot(to *partition.Intake, q bulkRequest) error {
	var base history.Base
	if err := f.conn.SendValue(q); err != nil {
		return err
	}
	if err := base.ReadBlocks(f.conn.Receive); err != nil {
		return err
	}
	in := f.Keeper.Install(to.NewRefill(base))
	defer in.Discard()
	for {
		began := f.host.Now()
		frame, err := f.conn.Receive()
		if err != nil {
			return err
		}
		if len(frame) == 0 {
			return in.Commit()
		}
		hurry, block := frame[0] != 0, frame[1:]
		if err := in.Add(block); err != nil {
			return err
		}
		f.paceTaking(began, len(block), !hurry && f.moving(q.Partition))
	}
}

func (f *filler) fetchRecords(to *partition.Intake, q bulkRequest) (err error) {
	var backlogEnd record.Index
	for q.Want, q.Paced = wantRecords, true; !f.stopped.Load(); {
		if f.Keeper.Journal.Backlog() > 2<<20 { // so that members' records do not queue behind a fill's
			f.host.Sleep(time.Millisecond)
			continue
		}
		if q.Index, err = to.Next(); err != nil {
			return err
		}
		began := f.host.Now()
		s, err := fetch(f.conn, q)
		if err != nil || s.Empty() {
			return err
		}
		if err := to.Fill(&s.Stretch); err != nil {
			return err
		}
		if q.Paced {
			f.paceTaking(began, len(s.Run), f.moving(q.Partition))
		}
		backlogEnd = cmp.Or(backlogEnd, s.Saved)
		q.Paced = s.Last < backlogEnd && !s.hurry
	}
	return nil
}
