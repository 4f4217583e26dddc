package log

import (
	"sort"

	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
)

// syncing is which of the records are on which disks. The essay in partition/sync.go says how it is kept up.
type syncing struct {
	Synced record.Index // on this node's disk, as last seen
	Marks  []Mark       // oldest first
	Room   [6]Mark      // for the marks of a loaded node, so that they come into the cache with the copy
}

// Mark is a frame that has some of the log's records.
type Mark struct {
	Frame *frame.Frame
	Last  record.Index
	Epoch record.Epoch
	// calm is lead.calm as it was when the last of them was written. It is 0 unless the frame goes to every required
	// copy.
	Calm     uint32
	Reminded bool
}

// LastFrame returns the frame of the last record, unless that is known to be synced.
func (s *syncing) LastFrame() *frame.Frame {
	if len(s.Marks) == 0 {
		return nil
	}
	return s.Marks[len(s.Marks)-1].Frame
}

// Mark notes that a frame has the records up to last.
func (s *syncing) Mark(f *frame.Frame, last record.Index, epoch record.Epoch, calm uint32) {
	if s.Marks == nil {
		s.Marks = s.Room[:0]
	}
	if f != s.LastFrame() {
		s.Marks = append(s.Marks, Mark{})
	}
	m := &s.Marks[len(s.Marks)-1] // filled in place: journal/struct-copies.md
	m.Frame, m.Last, m.Epoch, m.Calm = f, last, epoch, calm
}

// MarkOf returns the mark of an unsaved record, or an empty one if its frame has been settled.
func (s *syncing) MarkOf(i record.Index) Mark {
	if n := sort.Search(len(s.Marks), func(k int) bool { return s.Marks[k].Last >= i }); n < len(s.Marks) {
		return s.Marks[n]
	}
	return Mark{}
}

func (s *syncing) cutMarks(keep record.Index) {
	s.Synced = min(s.Synced, keep)
	for i := range s.Marks {
		s.Marks[i].Last = min(s.Marks[i].Last, keep)
	}
}
