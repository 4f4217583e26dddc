package partition

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// An Overwrite holds only part of its string. A consumer that does not know that op needs the whole string as it
// was just then, which nothing keeps. It is worked out from an anchor: a place in the log at which the string is known.
// From an earlier anchor the changes are played forwards. From a later one they are played backwards, which
// fails if the string was replaced or deleted in between.
//
// The keys in memory are an anchor near a consumer that keeps up. The snapshot is one for any change after it.
// And any put is one, so the log can be read from any record in the hope of meeting one.

const (
	// recallBytes bounds the records that are read from one anchor.
	recallBytes = 256 << 20
	// recentRecords is how far back a put is sought before the snapshot is read.
	recentRecords = 1024
)

// ErrForgotten says that the log no longer shows what a string was.
var ErrForgotten = errors.New("the string cannot be worked out from the history")

// ErrFetching says that it may yet, once the copy has the older history that it is after.
var ErrFetching = errors.New("the history is still being fetched")

// Recall is a search for what a string was.
type Recall struct {
	Key []byte
	// Index is a saved record that has a change of the string, and Seq is that change.
	Index record.Index
	Seq   record.Seq
	Disk  host.Disk
	// Step is told how much has been read, with no lock held.
	Step func(bytes int)
}

// anchor is the string after a record, if it is known.
type anchor struct {
	index record.Index
	value []byte
	known bool
}

// Recall returns the string as a change left it. It blocks, and its answer counts only if the stream has not ended since.
func (s *Stream) Recall(q *Recall) (value []byte, err error) {
	fetching := s.copy.LacksHistory()
	present, floor := s.present(q.Key)
	anchors := []func() (anchor, error){
		func() (anchor, error) { return present, nil },
		func() (anchor, error) { return anchor{index: max(floor+recentRecords, q.Index) - recentRecords}, nil },
		func() (anchor, error) { return s.snapshotAnchor(q) },
		func() (anchor, error) { return s.lastPut(q, floor) },
	}
	for _, find := range anchors {
		a, err := find()
		if err == nil && a.index < q.Index {
			err = s.playForwards(q, &a)
		} else if err == nil {
			err = s.playBackwards(q, &a)
		}
		if err != nil && !errors.Is(err, ErrForgotten) || err == nil && a.known {
			return a.value, err
		}
	}
	if fetching {
		return nil, ErrFetching
	}
	return nil, ErrForgotten
}

// RecallBefore returns some strings as they were before the record q.Index, in one pass backwards from the present.
// It leaves out those that have been replaced or deleted since, and any past a record's worth of bytes. Recall may yet find them.
func (s *Stream) RecallBefore(q *Recall, keys []string) (values map[string][]byte, err error) {
	values, present := s.presentStrings(keys)
	if present < q.Index {
		return nil, nil
	}
	later := map[string][]record.Overwriting{}
	err = s.allChanges(q, q.Index, present, func(c *record.Change, _ record.Seq) bool {
		if _, known := values[string(c.Key)]; known && c.Op == record.Overwrite {
			later[string(c.Key)] = append(later[string(c.Key)], undoOf(c))
		} else if c.Op != record.Touch {
			delete(values, string(c.Key))
		}
		return c.Op != record.Clear && len(values) > 0
	})
	if errors.Is(err, ErrForgotten) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for key := range values {
		for _, o := range slices.Backward(later[key]) {
			values[key] = o.Undo(values[key])
		}
	}
	return values, nil
}

// presentStrings returns those that exist after the last record, saved or not, and that record.
func (s *Stream) presentStrings(keys []string) (values map[string][]byte, last record.Index) {
	c, room := s.copy, record.MaxBytes
	ticket := &Ticket{copy: c}
	ticket.lock()
	defer ticket.unlock(false)
	values = map[string][]byte{}
	if s.check() != "" {
		return values, c.applied
	}
	for _, key := range keys {
		if value, ok := c.data.PeekString([]byte(key)); ok && len(value) <= room {
			values[key], room = host.AppendLong([]byte{}, value), room-len(value)
		}
	}
	return values, c.applied
}

func undoOf(overwrite *record.Change) record.Overwriting {
	o, _ := record.ParseOverwriting(overwrite.Value)
	return record.Overwriting{Offset: o.Offset, OldLength: o.OldLength, Replaced: slices.Clone(o.Replaced)}
}

// lastPut looks ever further back for a put of the string, and returns a place shortly before that.
func (s *Stream) lastPut(q *Recall, floor record.Index) (anchor, error) {
	read, counted := 0, *q
	counted.Step = func(bytes int) { read += bytes; q.Step(bytes) }
	for through, span := q.Index, record.Index(recentRecords); through > floor && read <= recallBytes; span *= 2 {
		after := max(floor+span, through) - span
		var put record.Seq
		if err := s.eachChange(&counted, after+1, through, func(c *record.Change, seq record.Seq) bool {
			if c.Op == record.Put && seq < q.Seq {
				put = seq
			}
			return true
		}); err != nil {
			return anchor{}, err
		}
		if through = after; put != 0 {
			s.copy.lock()
			defer s.copy.unlock()
			return anchor{index: max(s.copy.log.locate(put-1), after+1) - 1}, nil
		}
	}
	return anchor{}, ErrForgotten
}

// present returns the string after the last record, saved or not, and the record after which the log starts.
func (s *Stream) present(key []byte) (a anchor, floor record.Index) {
	c := s.copy
	ticket := &Ticket{copy: c}
	ticket.lock()
	defer ticket.unlock(false)
	if s.check() == "" {
		a.value, a.known = c.data.PeekString(key)
		a.value = host.AppendLong(nil, a.value)
	}
	a.index = c.applied
	return a, c.log.floor().Index
}

func (s *Stream) snapshotAnchor(q *Recall) (a anchor, err error) {
	file, err := s.copy.OpenSnapshot(q.Disk, s.epoch)
	if err != nil {
		return a, err
	}
	defer file.Close()
	for a.index = file.Index; ; {
		block, err := file.Next()
		if errors.Is(err, io.EOF) {
			return a, nil
		} else if err != nil {
			s.copy.ReadFailed(nil, err)
			return a, err
		}
		q.Step(len(block))
		for c := (record.Change{}); len(block) > 0; {
			if block, _ = c.Cut(block); bytes.Equal(c.Key, q.Key) {
				return anchor{a.index, slices.Clone(c.Value), c.Type == record.String}, nil
			}
		}
	}
}

func (s *Stream) playForwards(q *Recall, a *anchor) error {
	return s.eachChange(q, a.index+1, q.Index, func(c *record.Change, seq record.Seq) bool {
		switch {
		case seq > q.Seq || c.Op == record.Touch:
		case c.Op == record.Put:
			a.value, a.known = host.AppendLong(a.value[:0], c.Value), c.Type == record.String
		case c.Op != record.Overwrite:
			a.known = false
		case a.known:
			o, _ := record.ParseOverwriting(c.Value) // it has passed its checksum, and been applied
			a.value = o.Do(a.value)
		}
		return true
	})
}

func (s *Stream) playBackwards(q *Recall, a *anchor) error {
	if !a.known {
		return ErrForgotten
	}
	var later []record.Overwriting
	err := s.eachChange(q, q.Index, a.index, func(c *record.Change, seq record.Seq) bool {
		if seq > q.Seq && c.Op == record.Overwrite {
			later = append(later, undoOf(c))
			return true
		}
		return seq <= q.Seq || c.Op == record.Touch
	})
	for i := len(later) - 1; i >= 0 && err == nil; i-- {
		a.value = later[i].Undo(a.value)
	}
	return err
}

// eachChange visits the changes to the key in some records. It returns ErrForgotten if visit gives up, or the records are gone or too many.
func (s *Stream) eachChange(q *Recall, from, through record.Index, visit func(*record.Change, record.Seq) bool) error {
	return s.allChanges(q, from, through, func(c *record.Change, seq record.Seq) bool {
		return c.Op != record.Clear && !bytes.Equal(c.Key, q.Key) || visit(c, seq)
	})
}

// allChanges is eachChange for every key.
func (s *Stream) allChanges(q *Recall, from, through record.Index, visit func(*record.Change, record.Seq) bool) error {
	for read := 0; from <= through; {
		e, ok := s.readAny(from, through)
		if !ok || read > recallBytes {
			return ErrForgotten
		}
		if err := e.Load(q.Disk, nil); err != nil {
			s.copy.ReadFailed(&e, err)
			return err
		}
		q.Step(len(e.Run))
		for r := range e.Run.All() {
			if r.Kind() != record.KindChanges {
				continue
			}
			var c record.Change
			for body, seq := r.Body(), seqBefore(r)+1; len(body) > 0; seq++ {
				if body, _ = c.Cut(body); !visit(&c, seq) {
					return ErrForgotten
				}
			}
		}
		from, read = e.Last+1, read+len(e.Run)
	}
	return nil
}

// readAny is Read for records that need not be saved.
func (s *Stream) readAny(from, through record.Index) (e Extent, ok bool) {
	c := s.copy
	c.lock()
	defer c.unlock()
	if s.check() != "" || from <= c.log.floor().Index {
		return e, false
	}
	return c.log.read(from, through, maxChunkBytes), true
}
