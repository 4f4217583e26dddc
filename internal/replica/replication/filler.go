package replication

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/peer"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// olderBytes is how much older history goes into one segment.
const olderBytes = 16 << 20

type job struct {
	intake *partition.Intake
	kind   partition.Kind // Fill, Refill, or 0 for older history
}

// filler fetches from one node, for one copy at a time. It has a thread while it has jobs.
type filler struct {
	*Links
	source       partmap.NodeID
	fills, older []job // guarded by Links.mu
	conn         *peer.Conn
}

// FetchOlder fetches the history that a new member lacks, once no copy is waiting to be filled.
func (ls *Links) FetchOlder(f *partition.Intake) { ls.fill(job{intake: f}) }

func (ls *Links) fill(j job) {
	source := j.intake.Active().Node
	ls.mu.Lock()
	f, running := ls.fillers[source]
	if !running {
		f = &filler{Links: ls, source: source}
		ls.fillers[source] = f
	}
	if j.kind == 0 {
		f.older = append(f.older, j)
	} else {
		f.fills = append(f.fills, j)
	}
	ls.mu.Unlock()
	if !running {
		ls.host.Go(f.run)
	}
}

func (f *filler) take() (j job, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case len(f.fills) > 0:
		j, f.fills = f.fills[0], f.fills[1:]
	case len(f.older) > 0:
		j, f.older = f.older[0], f.older[1:]
	default:
		delete(f.fillers, f.source)
		return j, false
	}
	return j, true
}

func (f *filler) run() {
	defer f.hangUp()
	for j, ok := f.take(); ok && !f.stopped.Load(); j, ok = f.take() {
		if _, err := j.intake.Next(); err != nil {
			continue
		}
		if err := f.do(j); err != nil {
			f.Log.Debug("fill failed", "partition", j.intake.Copy().ID(), "error", err)
			if f.hangUp(); !errors.Is(err, partition.ErrEpochChanged) {
				f.host.Sleep(50 * time.Millisecond)
			}
		}
		if j.kind == 0 {
			j.intake.EndOlder()
		} else {
			j.intake.EndFill()
		}
	}
}

func (f *filler) hangUp() {
	if f.conn != nil {
		_ = f.conn.Close()
		f.conn = nil
	}
}

func (f *filler) do(j job) (err error) {
	if f.conn == nil {
		node := f.Map().Node(f.source)
		if node == nil {
			return errors.New("the active is not in this node's map yet")
		}
		if f.conn, err = f.Endpoint.Dial(node.PeerAddr, f.source, peer.Bulk); err != nil {
			return err
		}
		f.conn.SetTimeout(bulkTimeout)
	}
	q := bulkRequest{Partition: j.intake.Copy().ID(), Epoch: j.intake.Epoch()}
	switch j.kind {
	case 0:
		return f.fetchOlder(j.intake, q)
	case partition.Refill:
		if err := f.fetchSnapshot(j.intake, q); err != nil {
			return err
		}
	}
	return f.fetchRecords(j.intake, q)
}

func (f *filler) fetchSnapshot(to *partition.Intake, q bulkRequest) error {
	var base history.Base
	if err := f.conn.SendValue(q); err != nil {
		return err
	}
	if err := f.conn.ReceiveValue(&base); err != nil {
		return err
	}
	in := f.Keeper.Install(to.NewRefill(base))
	defer in.Discard()
	for {
		began := f.host.Now()
		block, err := f.conn.Receive()
		if err != nil {
			return err
		}
		if len(block) == 0 {
			return in.Commit()
		}
		if err := in.Add(block); err != nil {
			return err
		}
		f.paceTaking(&q, began, len(block))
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
		if err := to.Fill(&s); err != nil {
			return err
		}
		if q.Paced {
			f.paceTaking(&q, began, len(s.Run))
		}
		backlogEnd = cmp.Or(backlogEnd, s.Saved)
		q.Paced = s.Last < backlogEnd
	}
	return nil
}

func (f *filler) fetchOlder(to *partition.Intake, q bulkRequest) (err error) {
	if q.Index, err = to.OlderWanted(); err != nil {
		return err
	}
	var drafts []history.Draft
	size, complete := 0, false
	for q.Want = wantOlder; size < olderBytes && !complete; {
		began := f.host.Now()
		s, err := fetch(f.conn, q)
		if err != nil {
			return err
		}
		if complete = s.Empty(); !complete {
			d := to.Draft(&s)
			d.Add(bytes.Clone(s.Run), s.Last)
			drafts, size, q.Index = append(drafts, d), size+len(s.Run), s.First
			f.paceTaking(&q, began, len(s.Run))
		}
	}
	if len(drafts) == 0 {
		to.AddOlder(nil, true)
		return nil
	}
	segment, pieces, err := f.Keeper.Shelf.Write(drafts)
	if err == nil {
		to.AddOlder(pieces, complete)
		f.Keeper.Shelf.Add(segment)
	}
	return err
}
