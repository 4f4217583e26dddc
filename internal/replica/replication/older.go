package replication

import (
	"bytes"
	"fmt"

	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// olderBytes is how much older history goes into one segment.
const olderBytes = 16 << 20

// FetchOlder fetches history that a copy lacks, and goes on to other sources as the copy directs.
func (ls *Links) FetchOlder(o *partition.Fetch) {
	ls.enqueue(o.Source, func(f *filler) { f.older = append(f.older, o) })
}

// fetchOlder fetches up to a segment's worth. What came before a failure is kept.
func (f *filler) fetchOlder(o *partition.Fetch) error {
	drafts, answer, err := f.draftOlder(o)
	var segment history.Segment
	var pieces []history.Piece
	if len(drafts) > 0 {
		var writeErr error
		if segment, pieces, writeErr = f.Keeper.Shelf.Write(drafts); writeErr != nil {
			pieces, answer, err = nil, partition.Unanswered, writeErr
		}
	}
	next := o.Finish(pieces, answer, f.Map())
	if len(pieces) > 0 {
		f.Keeper.Shelf.Add(segment)
		f.Log.Debug("fetched older history", "partition", o.Partition(), "from", f.Map().Name(f.source), "bytes", segment.Bytes)
	}
	if next != nil {
		f.FetchOlder(next)
	}
	if err != nil {
		return fmt.Errorf("the older history of partition %d: %w", o.Partition(), err)
	}
	return nil
}

// draftOlder returns what the source has of a fetch, newest first, and its last answer.
func (f *filler) draftOlder(o *partition.Fetch) (drafts []history.Draft, answer partition.Supply, err error) {
	// Each of the fetches that are queued for a frozen node would otherwise wait out its own timeout.
	if node := f.Map().Node(f.source); node != nil && node.Down {
		return nil, partition.Unanswered, nil
	}
	if err := f.connect(); err != nil {
		return nil, partition.Unanswered, err
	}
	q := bulkRequest{Want: wantOlder, Partition: o.Partition(), Index: o.Last, Branch: o.Branch}
	for size := 0; size < olderBytes && q.Index > o.Until; {
		began := f.host.Now()
		s, err := fetch(f.conn, q)
		switch {
		case err != nil:
			return drafts, partition.Unanswered, err
		case s.Empty():
			return drafts, s.supply, nil
		case s.Last != q.Index || s.Branch != q.Branch:
			return drafts, partition.Unanswered, fmt.Errorf("asked for record %d, and was sent %d: %w", q.Index, s.Last, record.ErrMalformed)
		}
		s.Run = bytes.Clone(s.Run)
		drafts, size, q.Index, q.Branch = append(drafts, o.Draft(&s.Stretch)), size+len(s.Run), s.First-1, s.Previous
		f.paceTaking(began, len(s.Run), !o.Urgent && f.moving(q.Partition))
	}
	return drafts, partition.Supplied, nil
}
