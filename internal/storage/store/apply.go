package store

import (
	"cmp"
	"errors"
	"fmt"

	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/storage/record"
)

var errNoSuchKey = errors.New("no such key")

// Apply makes a run of encoded changes, from a log or a snapshot. It keeps no
// undo, must not be called while any is held, and expires nothing by itself. A
// change that is malformed, or does not fit its key, ends the run with an error
// and has no effect; those before it stay.
func (s *Store) Apply(changes []byte) error {
	if held := len(s.undo.steps) - s.undo.first; held > 0 {
		panic(fmt.Sprintf("store: Apply while %d undo steps are held", held))
	}
	s.tidy()
	return s.replay(changes, true)
}

// Redo is Apply for the changes of record i, which is not saved yet. It keeps their undo, as if a Tx had made them.
func (s *Store) Redo(changes []byte, i record.Index) error {
	defer s.Begin(0, nil).Commit(i)
	return s.replay(changes, false)
}

func (s *Store) replay(changes []byte, final bool) error {
	s.tx.replaying, s.tx.unlogged, s.tx.final = true, true, final
	defer func() { s.tx.replaying, s.tx.unlogged, s.tx.final = false, false, false }()
	for len(changes) > 0 {
		var c record.Change
		var err error
		if changes, err = c.Cut(changes); err != nil {
			return err
		}
		if err = s.tx.apply(&c); err != nil {
			return fmt.Errorf("%v of %v %.64q: %w", c.Op, c.Type, string(c.Key), err)
		}
		if !final {
			s.releaseSuperseded()
		}
	}
	return nil
}

// ApplyRun applies the changes of a run of records. It works in groups, and first asks for all
// the memory that a group's lookups will need, so that their cache misses overlap. It goes on after a
// record that fails, and returns the first error.
func (s *Store) ApplyRun(run record.Run) (err error) {
	const groupRecords, groupBytes = 16, 8 << 10
	for len(run) > 0 {
		prefetch.Read(&run[0], min(len(run), groupBytes))
		var bodies [groupRecords][]byte
		var near [groupRecords][]slot
		var keys [groupRecords]hashedKey
		n := 0
		for n < groupRecords && len(run) > 0 {
			var r record.Record
			if r, run = run.Cut(); r.Kind() == record.KindChanges {
				bodies[n] = r.Body()
				near[n], keys[n] = s.prefetchSlots(bodies[n])
				n++
			}
		}
		for i, slots := range near[:n] {
			prefetchMatch(slots, keys[i].hash)
		}
		for i, body := range bodies[:n] {
			s.coming = keys[i]
			err = cmp.Or(err, s.Apply(body))
			s.coming = hashedKey{}
		}
	}
	return err
}

// prefetchSlots asks for the slots among which the first change's key most likely is.
func (s *Store) prefetchSlots(changes []byte) (near []slot, _ hashedKey) {
	var c record.Change
	if _, err := c.Cut(changes); err != nil || s.keys.directory == nil {
		return nil, hashedKey{}
	}
	h := keyHash(s.hash(c.Key))
	return s.keys.prefetchSlots(h), hashedKey{c.Key, h}
}

func (tx *Tx) apply(c *record.Change) error {
	if c.Deadline < 0 {
		return record.ErrMalformed
	}
	switch c.Op {
	case record.Put:
		if tx.final && c.Type == record.String && len(c.Key) <= MaxKeyBytes && len(c.Value) <= MaxValueBytes {
			tx.applyString(c)
			return nil
		}
		return tx.Put(c.Key, c.Type, c.Value, c.Deadline)
	case record.Patch:
		return tx.applyPatch(c)
	case record.Overwrite:
		return tx.applyOverwrite(c)
	case record.Cut:
		return tx.applyCut(c)
	case record.TouchFields, record.ExpireFields:
		return tx.applyToFields(c)
	case record.Rename:
		return tx.applyRename(c)
	case record.Touch:
		if !tx.SetDeadline(c.Key, c.Deadline) {
			return errNoSuchKey
		}
	case record.Delete, record.Expire:
		tx.Delete(c.Key)
	case record.Clear:
		tx.Clear()
	}
	return nil
}

// applyString writes over a string of the same length, since nothing will be undone. That block is in the cache
// already, for its key was compared.
func (tx *Tx) applyString(c *record.Change) {
	s, p := tx.store, tx.find(c.Key)
	s.willChange(p, c.Key)
	if old := p.value(); old.Type() == record.String && old.entry.header().refs == 1 && len(old.Bytes()) == len(c.Value) {
		copy(old.entry.value(), c.Value)
		s.touch(p, c.Key, c.Deadline)
		return
	}
	tx.replace(p, c.Key, Value{entry: s.newEntry(record.String, c.Key, c.Value), deadline: c.Deadline})
}

// decode returns a new entry for the value of a Put.
func (tx *Tx) decode(key []byte, t record.Type, value []byte) (entry, error) {
	m := &tx.store.memory
	if len(key) > MaxKeyBytes || t == record.None || t > record.LastType {
		return 0, record.ErrMalformed
	}
	if t == record.String {
		if len(value) > MaxValueBytes {
			return 0, record.ErrMalformed
		}
		return m.newEntry(t, key, value), nil
	}
	count, err := checkItems(value, t, false)
	switch {
	case err != nil || count == 0:
		return 0, record.ErrMalformed
	case t != record.Timeline && fitsPacked(count, len(value)) && isCanonical(value, t):
		return m.newPacked(t, key, count, value), nil
	case !tx.expect(t, count, len(value)):
		return 0, ErrNoRoom
	}
	return m.unpack(t, key, value), nil
}

func (tx *Tx) applyPatch(c *record.Change) error {
	p := tx.find(c.Key)
	switch v := p.value(); {
	case !v.Exists():
		return errNoSuchKey
	case v.Type() != c.Type || c.Type == record.String:
		return ErrWrongType
	case c.Type == record.List:
		return tx.applySplice(p, c)
	}
	if _, err := checkItems(c.Value, c.Type, true); err != nil {
		return err
	}
	ed := tx.edit(p, c.Key, c.Type)
	for rest := c.Value; len(rest) > 0; {
		var m record.Member
		if m, rest, _ = record.CutMember(rest); m.Removed {
			ed.Remove(m.Name)
		} else {
			ed.Set(m.Name, m.Value)
		}
	}
	ed.Done()
	return nil
}

func (tx *Tx) applySplice(p position, c *record.Change) error {
	start, count, run, err := record.CutSplice(c.Value)
	if err != nil {
		return err
	}
	n, err := checkItems(run, record.List, true)
	switch length := p.value().Len(); {
	case err != nil:
		return err
	case !isWithin(start, count, length):
		return errSpliceRange
	case n == 0 && int(count) == length:
		tx.remove(p, c.Key)
	default:
		tx.splice(p, c.Key, int(start), int(count), run, n)
	}
	return nil
}
