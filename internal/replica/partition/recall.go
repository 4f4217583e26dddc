package partition

import (
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/log"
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

// ErrStopped says that the search was told to stop, or needs keys that it had no patience for.
var ErrStopped = errors.New("the search for the string was stopped")

// Recall is a search for what some strings were. Each reading of the log serves them all, or a transaction of
// a thousand would read it a thousand times.
type Recall struct {
	// The first Needed of the Keys must be found. The rest are given if the same readings show them.
	Keys   []string
	Needed int
	// Index is a saved record, before which they existed.
	Index record.Index
	Disk  host.Disk
	// Step is told how much has been read, with no lock held.
	Step func(bytes int)
	// Stop, if it is not nil, is asked before each read.
	Stop func() bool
	// Patience, if it is not 0, bounds the wait for the keys in memory, which a script may have.
	Patience time.Duration
}

func (q *Recall) stopped() bool { return q.Stop != nil && q.Stop() }

// Wake lists the stream as ready, for a search that has ended between two batches.
func (s *Stream) Wake() {
	s.copy.lock()
	defer s.copy.unlock()
	s.list()
}

// anchor is those of the wanted strings that are known after a record.
type anchor struct {
	index  record.Index
	values map[string][]byte
	bytes  int
	// crowded says that some were left out, since they would have taken more than a record's worth of memory.
	crowded bool
}

func (a *anchor) set(key string, value []byte) (fits bool) {
	if a.drop(key); a.bytes+len(value) > record.MaxBytes {
		a.crowded = true
		return false
	}
	a.values[key], a.bytes = value, a.bytes+len(value)
	return true
}

func (a *anchor) copy(key string, value []byte) {
	if a.set(key, value) {
		a.values[key] = host.AppendLong([]byte{}, value)
	}
}

func (a *anchor) drop(key string) {
	a.bytes -= len(a.values[key])
	delete(a.values, key)
}

// search is a Recall under way.
type search struct {
	*Stream
	Recall
	missing  map[string]bool
	until    host.Instant // when its Patience ends
	keysBusy bool         // they were not to be had by then
}

// Recall returns the strings as they were just before a record. It blocks, and its answer counts only if the stream has not ended since.
func (s *Stream) Recall(q *Recall) (map[string][]byte, error) {
	fetching, found := s.copy.LacksHistory(), map[string][]byte{}
	x := &search{Stream: s, Recall: *q, missing: map[string]bool{}, until: host.Never}
	if q.Patience != 0 {
		x.until = s.copy.env.Host.Now().Add(q.Patience)
	}
	for _, key := range q.Keys {
		x.missing[key] = true
	}
	for _, find := range []func(*anchor) error{x.present, x.recent, x.snapshot, x.lastPuts} {
		for again := true; again && len(x.needed()) > 0; {
			a := &anchor{values: map[string][]byte{}}
			err := find(a)
			if err == nil && a.index < q.Index {
				err = x.playForwards(a)
			} else if err == nil {
				err = x.playBackwards(a)
			}
			if errors.Is(err, ErrForgotten) {
				break
			} else if err != nil {
				return nil, err
			}
			for key, value := range a.values {
				found[key] = value
				delete(x.missing, key)
			}
			again = a.crowded && len(a.values) > 0
		}
	}
	switch {
	case len(x.needed()) == 0:
		return found, nil
	case x.keysBusy:
		return nil, ErrStopped
	case fetching:
		return nil, ErrFetching
	}
	return nil, ErrForgotten
}

// needed returns the keys that must still be found.
func (x *search) needed() map[string]bool {
	keys := map[string]bool{}
	for _, key := range x.Keys[:x.Needed] {
		if x.missing[key] {
			keys[key] = true
		}
	}
	return keys
}

// present is the anchor after the last record, saved or not.
func (x *search) present(a *anchor) error {
	c := x.copy
	ticket := &Ticket{copy: c}
	if x.keysBusy = !ticket.lockBy(x.until); x.keysBusy {
		return ErrForgotten
	}
	defer ticket.unlock(false)
	if a.index = c.keys.Applied(); x.check() != "" {
		return ErrForgotten
	}
	for _, key := range x.Keys {
		if value, ok := c.keys.Store.PeekString([]byte(key)); ok && x.missing[key] {
			a.copy(key, value)
		}
	}
	return nil
}

func (x *search) floor() record.Index {
	x.copy.lock()
	defer x.copy.unlock()
	return x.copy.log.Floor().Index
}

// recent is a place shortly before the record, in the hope of meeting puts.
func (x *search) recent(a *anchor) error {
	a.index = max(x.floor()+recentRecords, x.Index) - recentRecords
	return nil
}

func (x *search) snapshot(a *anchor) error {
	file, err := x.copy.OpenSnapshot(x.Disk, x.epoch)
	if err != nil {
		return err
	}
	defer file.Close()
	for a.index = file.Index; len(a.values) < len(x.missing); {
		if x.stopped() {
			return ErrStopped
		}
		block, err := file.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			x.copy.ReadFailed(nil, err)
			return err
		}
		x.Step(len(block))
		for c := (record.Change{}); len(block) > 0; {
			if block, _ = c.Cut(block); c.Type == record.String && x.missing[string(c.Key)] {
				a.copy(string(c.Key), c.Value)
			}
		}
	}
	return nil
}

// lastPuts looks ever further back for a put of each string, and gives a place shortly before the earliest.
func (x *search) lastPuts(a *anchor) error {
	floor, unseen := x.floor(), x.needed()
	read, counted := 0, x.Recall
	counted.Step = func(bytes int) { read += bytes; x.Step(bytes) }
	for through, span := x.Index-1, record.Index(recentRecords); through > floor && read <= recallBytes; span *= 2 {
		after, puts := max(floor+span, through)-span, map[string]record.Seq{}
		if err := x.allChanges(&counted, after+1, through, func(c *record.Change, seq record.Seq) bool {
			if c.Op == record.Put && unseen[string(c.Key)] {
				puts[string(c.Key)] = seq
			}
			return true
		}); err != nil {
			return err
		}
		maps.DeleteFunc(unseen, func(key string, _ bool) bool { return puts[key] != 0 })
		if through = after; len(unseen) == 0 {
			x.copy.lock()
			defer x.copy.unlock()
			a.index = max(x.copy.log.Locate(slices.Min(slices.Collect(maps.Values(puts)))-1), after+1) - 1
			return nil
		}
	}
	return ErrForgotten
}

func (x *search) playForwards(a *anchor) error {
	return x.allChanges(&x.Recall, a.index+1, x.Index-1, func(c *record.Change, _ record.Seq) bool {
		switch value, known := a.values[string(c.Key)]; {
		case c.Op == record.Clear:
			a.values, a.bytes = map[string][]byte{}, 0
		case c.Op == record.Touch || !x.missing[string(c.Key)]:
		case c.Op == record.Put && c.Type == record.String:
			a.copy(string(c.Key), c.Value)
		case c.Op == record.Overwrite && known:
			o, _ := record.ParseOverwriting(c.Value) // it has passed its checksum, and been applied
			a.set(string(c.Key), o.Do(value))
		default:
			a.drop(string(c.Key))
		}
		return true
	})
}

func (x *search) playBackwards(a *anchor) error {
	if len(a.values) == 0 {
		return ErrForgotten
	}
	later := map[string][]record.Overwriting{}
	err := x.allChanges(&x.Recall, x.Index, a.index, func(c *record.Change, _ record.Seq) bool {
		if _, known := a.values[string(c.Key)]; known && c.Op == record.Overwrite {
			o, _ := record.ParseOverwriting(c.Value)
			later[string(c.Key)] = append(later[string(c.Key)], record.Overwriting{Offset: o.Offset, OldLength: o.OldLength, Replaced: slices.Clone(o.Replaced)})
		} else if known && c.Op != record.Touch {
			a.drop(string(c.Key))
		}
		return c.Op != record.Clear && len(a.values) > 0
	})
	if err != nil {
		return err
	}
	for key, value := range a.values {
		for _, o := range slices.Backward(later[key]) {
			value = o.Undo(value)
		}
		a.values[key] = value
	}
	return nil
}

// allChanges visits the changes of some records. It returns ErrForgotten if visit gives up, or the records are gone or too many.
func (s *Stream) allChanges(q *Recall, from, through record.Index, visit func(*record.Change, record.Seq) bool) error {
	if s.tooFar(from, through) {
		return ErrForgotten
	}
	for read := 0; from <= through; {
		if q.stopped() {
			return ErrStopped
		}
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
			for body, seq := r.Body(), log.SeqBefore(r)+1; len(body) > 0; seq++ {
				if body, _ = c.Cut(body); !visit(&c, seq) {
					return ErrForgotten
				}
			}
		}
		from, read = e.Last+1, read+len(e.Run)
	}
	return nil
}

// tooFar reports whether the files alone have more than recallBytes of some records, so that reading them would be in vain.
func (s *Stream) tooFar(from, through record.Index) bool {
	l, bytes := &s.copy.log, 0
	s.copy.lock()
	defer s.copy.unlock()
	for bytes <= recallBytes && l.Floor().Index < from && from <= min(through, l.Base.Index) {
		p := l.PieceOf(from)
		if from = p.Last + 1; from <= through { // the last piece is read whatever its size
			bytes += int(p.Bytes)
		}
	}
	return bytes > recallBytes
}

// readAny is Read for records that need not be saved.
func (s *Stream) readAny(from, through record.Index) (e Extent, ok bool) {
	c := s.copy
	c.lock()
	defer c.unlock()
	if s.check() != "" || from <= c.log.Floor().Index {
		return e, false
	}
	return c.log.Read(from, through, log.MaxChunkBytes), true
}
