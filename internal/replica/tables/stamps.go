package tables

import (
	"cmp"
	"maps"
	"slices"

	"example.com/baton/internal/storage/record"
)

// Stamps is a home's table of the last message that it has taken from each partition's outbox (partition/mail.go), as of the end
// of the log.
type Stamps struct {
	last    map[record.PartitionID]record.Stamp
	unsaved []replacedStamp // oldest first
	// dropped has the last that a forced recovery has made this process drop, so that it takes no late sending of those.
	dropped map[record.PartitionID]record.Stamp
}

// replacedStamp is how to undo a record's change to the table. The zero stamp stands for none.
type replacedStamp struct {
	index record.Index
	from  record.PartitionID
	was   record.Stamp
}

// Takes reports whether a message is new. One from before the fence of a forced recovery is dropped, now and later.
func (s *Stamps) Takes(stamp record.Stamp, forcedFence uint64) bool {
	if stamp.Fence < forcedFence {
		s.drop(stamp)
	}
	return s.isNew(stamp)
}

func (s *Stamps) isNew(stamp record.Stamp) bool {
	return stamp.After(s.last[stamp.From]) && stamp.After(s.dropped[stamp.From])
}

func (s *Stamps) drop(stamp record.Stamp) {
	if s.dropped == nil {
		s.dropped = map[record.PartitionID]record.Stamp{}
	}
	if s.isNew(stamp) {
		s.dropped[stamp.From] = stamp
	}
}

// note takes the stamp in record i.
func (s *Stamps) note(i record.Index, stamp record.Stamp) {
	if s.last == nil {
		s.last = map[record.PartitionID]record.Stamp{}
	}
	s.unsaved = append(s.unsaved, replacedStamp{i, stamp.From, s.last[stamp.From]})
	s.last[stamp.From] = stamp
}

func (s *Stamps) save(saved record.Index) {
	for len(s.unsaved) > 0 && s.unsaved[0].index <= saved {
		s.unsaved = s.unsaved[1:]
	}
}

func (s *Stamps) cut(keep record.Index) {
	for n := len(s.unsaved) - 1; n >= 0 && s.unsaved[n].index > keep; n-- {
		if r := s.unsaved[n]; r.was == (record.Stamp{}) {
			delete(s.last, r.from)
		} else {
			s.last[r.from] = r.was
		}
		s.unsaved = s.unsaved[:n]
	}
}

// at returns the table as of a record at or after the saved point.
func (s *Stamps) at(i record.Index) []record.Stamp {
	then := Stamps{last: maps.Clone(s.last), unsaved: s.unsaved}
	then.cut(i)
	return slices.SortedFunc(maps.Values(then.last), func(a, b record.Stamp) int { return cmp.Compare(a.From, b.From) })
}

// reset replaces the table by a snapshot's.
func (s *Stamps) reset(all []record.Stamp) {
	*s = Stamps{}
	for _, stamp := range all {
		s.note(0, stamp)
	}
	s.unsaved = nil
}
