package replication

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// FetchOlder fetches history that a copy lacks, and goes on to other sources as the copy directs.
func (ls *Links) FetchOlder(o *partition.Fetch) {
	ls.enqueue(o.Source, scheduler.Move, func(s *source) { s.older = append(s.older, o) })
}

// older is what a source has sent of a fetch.
type older struct {
	drafts  []history.Draft // newest first
	answer  files.Supply
	class   scheduler.Class
	room    int64 // that the disk has left for them
	fitting int   // how many of them begin within that
}

// fetchOlder fetches up to a segment's worth. What came before a failure is kept.
func (f *filler) fetchOlder(o *partition.Fetch) error {
	got := older{room: math.MaxInt64}
	if o.Need.Named {
		got.room = f.Keeper.RoomToKeep()
	}
	if got.room <= 0 {
		answer, err := f.probe(o)
		o.FinishProbe(answer)
		return err
	}
	err := f.draftOlder(o, &got)
	if n := min(got.fitting, f.Keeper.OneSegment(got.drafts)); n < len(got.drafts) {
		got.drafts, got.answer = got.drafts[:n], files.Supplied // the next fetch asks for the rest again
	}
	var segment history.Segment
	var pieces []history.Piece
	if len(got.drafts) > 0 {
		f.scheduler.Run(got.class, func(j *scheduler.Job) {
			var writeErr error
			if segment, pieces, writeErr = f.Keeper.Shelf.WritePaced(got.drafts, j.Step); writeErr != nil {
				pieces, got.answer, err = nil, files.Unanswered, writeErr
			}
		})
	}
	next := o.Finish(pieces, got.answer, f.Map())
	if len(pieces) > 0 {
		f.Keeper.Shelf.Add(segment)
		f.Log.Debug("fetched older history", "partition", o.Partition(), "from", f.Map().Name(o.Source), "bytes", segment.Bytes)
	}
	if next != nil {
		f.FetchOlder(next)
	}
	if err != nil {
		return fmt.Errorf("the older history of partition %d: %w", o.Partition(), err)
	}
	return nil
}

// sourceIsDown spares each of the fetches that are queued for a frozen node a timeout of its own.
func (f *filler) sourceIsDown() bool {
	node := f.Map().Node(f.source.id)
	return node != nil && node.Down
}

// probe asks whether the source holds the history that a name needs.
func (f *filler) probe(o *partition.Fetch) (files.Supply, error) {
	if f.sourceIsDown() {
		return files.Unanswered, nil
	}
	if err := f.connect(); err != nil {
		return files.Unanswered, err
	}
	q := bulkRequest{Want: wantHolder, Partition: o.Partition(), Index: o.Last, Branch: o.Branch, After: o.Need.After}
	if err := f.conn.SendValue(q); err != nil {
		return files.Unanswered, err
	}
	var h stretch
	err := f.conn.ReceiveValue(&h)
	return h.Supply, err
}

func (f *filler) draftOlder(o *partition.Fetch, got *older) error {
	if f.sourceIsDown() {
		return nil
	}
	if !f.Keeper.HasRoomForOlder() {
		f.host.Sleep(retryPause)
		return errors.New("the rest of the disk is kept for checkpoints and snapshots")
	}
	if err := f.connect(); err != nil {
		return err
	}
	f.conn.Holds = f.turn.keep // the drafts stay in memory until they are written
	defer func() { f.conn.Holds = f.turn.next }()
	err := f.conn.SendValue(bulkRequest{Want: wantOlder, Partition: o.Partition(), Index: o.Last, Branch: o.Branch, Until: o.Until, Awaited: o.Urgent})
	for last, branch := o.Last, o.Branch; err == nil; {
		s, h, err := receiveStretch(f.conn)
		switch {
		case err != nil:
			return err
		case s.Empty():
			got.answer = h.Supply
			return nil
		case s.Last != last || s.LastBranch() != branch:
			return fmt.Errorf("asked for record %d, and was sent %d: %w", last, s.Last, record.ErrMalformed)
		}
		f.noteInflow()
		s.Run, last, branch = bytes.Clone(s.Run), s.First-1, s.Previous
		got.drafts, got.class = append(got.drafts, o.Draft(&s)), h.Advice.heed(f.scheduler)
		if got.room > 0 {
			got.fitting++
		}
		got.room -= int64(len(s.Run))
	}
	return err
}
