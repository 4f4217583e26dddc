package orphans

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"

	"example.com/baton/changes"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/timeline"
)

// Changes yields the changes that were given up, as a consumer would have got them: one event for each command,
// transaction or script. An event is valid only during its call.
func (f *File) Changes(yield func(*changes.Event) error) error {
	once := func(e *changes.Event) error {
		seq := record.Seq(e.Seq)
		if slices.Contains(f.Finished, seq) || slices.ContainsFunc(f.earlier, func(other *File) bool { return other.Kept < seq && seq <= f.shared(other) }) {
			return nil
		}
		return yield(e)
	}
	var flaws []error
	for at := f.Kept; at < f.Last.Seq; {
		reached, next, err := f.changesAfter(at, once)
		if err != nil {
			return err
		}
		if reached == at {
			reached, flaws = next, []error{errGap}
		}
		at = reached
	}
	if f.Unsure {
		flaws = append(flaws, errUnsure)
	}
	if len(flaws) > 0 {
		return fmt.Errorf("%s: %w", f.Path, errors.Join(flaws...))
	}
	return nil
}

// changesAfter yields from each source the changes that follow without a gap. It returns how far they reached, and
// where the first gap that it met ends.
func (f *File) changesAfter(at record.Seq, yield func(*changes.Event) error) (reached, next record.Seq, _ error) {
	next = f.Last.Seq
	for _, source := range f.sources {
		through := f.shared(source)
		if through <= at {
			continue
		}
		err := source.replay(at, func([]byte) error { return nil }, func(e *changes.Event) error {
			switch {
			case record.Seq(e.Seq) > through:
			case record.Seq(e.After) > at:
				next = min(next, record.Seq(e.After))
			default:
				at = record.Seq(e.Seq)
				return yield(e)
			}
			return nil
		})
		if err != nil && !errors.Is(err, errGap) {
			return at, next, err
		}
	}
	return at, next, nil
}

// Keys yields the whole copy: a snapshot, and the changes that follow it.
func (f *File) Keys(yield func(*changes.Event) error) error {
	if f.Tail {
		return fmt.Errorf("%s: a tail has only changes, and no keys", f.Path)
	}
	mark := func(kind changes.Kind) error { return yield(f.event(kind, f.Base.Point)) }
	if err := mark(changes.KindSnapshotBegin); err != nil {
		return err
	}
	end := sync.OnceValue(func() error { return mark(changes.KindSnapshotEnd) })
	err := f.replay(f.Base.Seq, func(block []byte) error {
		e := f.event(changes.KindSnapshot, f.Base.Point)
		if err := AddChanges(e, block, f.Base.TimeMs, f.Branches.SkewAt(f.Base.Index)); err != nil {
			return err
		}
		return yield(e)
	}, func(e *changes.Event) error {
		if err := end(); err != nil {
			return err
		}
		return yield(e)
	})
	if err != nil {
		return err
	}
	return end()
}

// These come after all the changes that a file does have.
var (
	errGap    = errors.New("some of the changes were damaged, or had left its history: --keys shows their effect, except in a tail")
	errUnsure = errors.New("the logs no longer show which of its changes were given up, so the cluster may have some of them too")
)

// replay reads the blocks of keys, and then the changes after a sequence.
func (f *File) replay(after record.Seq, keys func([]byte) error, yield func(*changes.Event) error) error {
	found := after
	err := f.Visit(keys, func(i record.Index, r record.Record) error {
		if r.Kind() != record.KindChanges || r.Seq() <= after || len(r.Body()) == 0 {
			return nil
		}
		e := f.event(changes.KindChanges, record.Point{Index: i, Seq: r.Seq()})
		if err := AddRecord(e, r, f.Branches.SkewAt(i)); err != nil {
			return err
		}
		found += record.Seq(len(e.Changes))
		return yield(e)
	})
	if err == nil && found < f.Last.Seq {
		return fmt.Errorf("%s: %w", f.Path, errGap)
	}
	return err
}

func (f *File) event(kind changes.Kind, at record.Point) *changes.Event {
	return &changes.Event{
		Database: f.Database(), Partition: int(f.Partition), Kind: kind, History: changes.ID(f.History),
		Branch: changes.ID(f.Branches.At(at.Index)), Seq: uint64(at.Seq), After: uint64(at.Seq),
	}
}

// AddRecord gives an empty event a record's changes, with their sequences.
func AddRecord(e *changes.Event, r record.Record, skewMs int64) error {
	err := AddChanges(e, r.Body(), r.TimeMs(), skewMs)
	e.Seq, e.After = uint64(r.Seq()), uint64(r.Seq())-uint64(len(e.Changes))
	for k := range e.Changes {
		e.Changes[k].Seq, e.Changes[k].Last = e.After+1+uint64(k), k == len(e.Changes)-1
	}
	return err
}

// AddChanges gives an event some that are in their stored form.
func AddChanges(e *changes.Event, body []byte, timeMs, skewMs int64) (err error) {
	for len(body) > 0 {
		var stored record.Change
		if body, err = stored.Cut(body); err != nil {
			return err
		}
		c, err := public(&stored, skewMs)
		if err != nil {
			return err
		}
		c.TimeMs = timeMs - skewMs
		e.Changes = append(e.Changes, c)
	}
	return nil
}

// public converts a change from its stored form.
func public(stored *record.Change, skewMs int64) (c changes.Change, err error) {
	timeOfDay := func(deadlineMs int64) int64 {
		if deadlineMs == 0 {
			return 0
		}
		return deadlineMs - skewMs
	}
	c = changes.Change{Op: changes.Op(stored.GivenOp() - record.Put), Type: changes.Type(stored.Type), Key: stored.Key, DeadlineMs: timeOfDay(stored.Deadline)}
	if stored.Op == record.Rename {
		c.Value = stored.Value
		return c, nil
	}
	if stored.Type == record.Timeline {
		c.Steps = slices.AppendSeq([]changes.Step{}, timeline.Steps(stored, skewMs))
		return c, nil
	}
	value := stored.Value
	if stored.Op == record.Cut || stored.Op == record.Patch && stored.Type == record.List {
		var start, count uint64
		start, count, value, err = record.CutSplice(value)
		c.Index, c.Remove = int(start), int(count)
	}
	switch {
	case stored.Op == record.Overwrite:
		var o record.Overwriting
		o, err = record.ParseOverwriting(value)
		c.Index, c.Value = o.Offset, o.Part
	case stored.Type == record.String:
		c.Value = value
	case stored.Type == record.List:
		c.Elements = [][]byte{}
		for len(value) > 0 && err == nil {
			var element []byte
			element, value, err = record.CutElement(value)
			c.Elements = append(c.Elements, element)
		}
	default:
		for m := range record.Members(value) {
			switch {
			case m.Removed:
				m.Value = nil
			case stored.Op == record.TouchFields:
				m.Value = strconv.AppendInt(nil, timeOfDay(m.FieldDeadline()), 10)
			case stored.Type == record.SortedSet:
				m.Value = resp.AppendFloat(nil, math.Float64frombits(binary.LittleEndian.Uint64(m.Value)))
			}
			c.Members = append(c.Members, changes.Member{Name: m.Name, Value: m.Value})
		}
	}
	return c, err
}
