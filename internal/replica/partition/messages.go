package partition

import (
	"slices"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/tables"
	"example.com/baton/internal/storage/record"
)

// A published message is a record in the log of its channel's partition, so it is saved, ordered and failed over as any
// write is. Subscribers get it from a stream. Messages may be few among the writes, so a stream that wants nothing else
// sleeps until there is one, and then skips to it. The writes in between neither wake it nor are read.

// quiet is what a stream knows of where there are no messages: from one record up to, but not including, another.
type quiet struct {
	asleep   bool // the end is not known yet
	from, to record.Index
}

// SilentFrom reports whether the log certainly has no message on any of some channels, from a record on.
func (c *Copy) SilentFrom(i record.Index, names []string) bool {
	wanted := tables.BucketsOf(names)
	c.lock()
	defer c.unlock()
	return c.tables.SilentFrom(i, wanted)
}

// Publish has Commit log a message. It is for a numbered write that changes nothing. m must stay unchanged until then.
func (t *Txn) Publish(m *record.Message) { t.message = m }

// rouse is called just before a message is logged.
func (c *Copy) rouse() {
	for _, s := range c.streams {
		if s.quiet.asleep {
			s.quiet.asleep, s.quiet.to = false, c.log.Last.Index+1
			s.unlist()
		}
	}
}

// SkipToMessage returns the record to Read instead of next, for a reader that wants only messages. If there is none to
// come it says that the stream is asleep. It is then listed as ready once there may be one.
func (s *Stream) SkipToMessage(next record.Index) (_ record.Index, asleep bool) {
	c := s.copy
	c.lock()
	defer c.unlock()
	switch {
	case s.check() != "":
	case next > c.tables.LastMessage:
		if s.unlisted {
			c.unlisted = slices.DeleteFunc(c.unlisted, func(other *Stream) bool { return other == s })
		}
		c.log.TakeBack(&s.lent)
		s.listed, s.unlisted, s.quiet = false, false, quiet{asleep: true, from: next}
		return max(next, c.log.Saved+1), true
	case s.quiet.from <= next && next < s.quiet.to:
		return min(s.quiet.to, c.log.Saved+1), false
	}
	return next, false
}

// LoggedBytes grows with the log, so it shows about how much a reader has skipped.
func (c *Copy) LoggedBytes() int {
	c.lock()
	defer c.unlock()
	return c.log.AddedBytes
}

// Outlook is where a stream's log stands, and whether a reader can go on in it.
type Outlook struct {
	Branch record.BranchID
	Saved  record.Index
	// Next is the first record that may have anything for the reader.
	Next record.Index
	// Later says that the stream has ended, or that the records are still being fetched.
	// Lost says that they are trimmed or too far back, or that saved records have been given up since.
	Later, Lost bool
	// Behind says that its place is sound, but before a message or a wanted change.
	Behind bool
}

// Resume is for a reader that has had the records before next, from an active of that branch or this one.
// A branch of 0 stands for the start of the log, and a next of 0 for its end.
func (s *Stream) Resume(branch record.BranchID, next record.Index, onlyMessages bool) Outlook {
	const maxBehind = 1 << 22 // records. The partition's other subscribers wait while they are read.
	c := s.copy
	c.lock()
	defer c.unlock()
	if s.check() != "" {
		return Outlook{Later: true}
	}
	o := Outlook{Branch: c.lead.branch.ID, Saved: c.log.Saved, Next: c.log.Saved + 1}
	known := slices.IndexFunc(c.log.Branches, func(b record.Branch) bool { return b.ID == branch })
	switch {
	case next == 0:
	case next > o.Saved+1, branch != 0 && (known < 0 || slices.ContainsFunc(c.log.Branches[known+1:], func(b record.Branch) bool { return b.Lossy })):
		o.Lost = true
	case onlyMessages && next > c.tables.LastMessage:
	default:
		o.Next, o.Behind = next, true
		o.Lost, o.Later = next <= c.trimPoint().Index || o.Saved+1-next > maxBehind, next <= c.log.Floor().Index
	}
	return o
}

// Tenure returns when the stream's epoch began, and whether the log has had an earlier one. If it has ended, ok is false.
func (s *Stream) Tenure() (began host.Instant, succeeds, ok bool) {
	c := s.copy
	c.lock()
	defer c.unlock()
	if s.check() != "" {
		return 0, false, false
	}
	return c.lead.began, len(c.log.Branches) > 1, true
}

// Latest returns the last saved record, or with unsaved any later message. Once the gate opens, it is sure that no
// later active had saved more by now. If the stream has ended there is no gate.
func (s *Stream) Latest(unsaved bool) (last record.Index, g *Gate) {
	c := s.copy
	c.lock()
	defer c.unlock()
	if s.check() != "" {
		return 0, nil
	}
	last = c.log.Saved
	if unsaved {
		last = max(last, c.tables.LastMessage)
	}
	return last, new(c.readGate(last))
}
