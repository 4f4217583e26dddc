package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"example.com/baton/internal/storage/record"
)

// Editor changes the members of one collection, and logs them as one change.
//
// It edits a packed collection in a copy, and one that outgrows packing as a new
// large collection; either replaces the key's entry at the end. A collection
// that is already large is changed in place, with undo for each member.
type Editor struct {
	tx      *Tx
	at      position
	typ     record.Type
	changed bool

	large   entry // 0 while packed
	inPlace bool  // large is the key's own entry
	count   int   // of the members in run

	key, run, patch []byte

	deadlines *Editor // of a hash's fields, if any has one (fields.go)
	touched   []byte  // the value of a TouchFields
	logged    bool    // the caller has logged the change, so no Patch is needed
}

// editors keeps buffers by core rather than by store, so that they stay few and in cache.
var editors = sync.Pool{New: func() any { return new(Editor) }}

const maxPooledPatchBytes = 256 << 10

// Edit opens the hash, set, sorted set or timeline at key, or an empty one if there is
// none. It may return ErrWrongType. Until Done, use the Tx for nothing else.
func (tx *Tx) Edit(key []byte, t record.Type) (*Editor, error) {
	p := tx.find(key)
	if !p.value().canBe(t) {
		return nil, ErrWrongType
	}
	return tx.edit(p, key, t), nil
}

func (tx *Tx) edit(p position, key []byte, t record.Type) *Editor {
	ed, v := editors.Get().(*Editor), p.value()
	ed.tx, ed.at, ed.typ, ed.changed = tx, p, t, false
	ed.large, ed.inPlace, ed.count = 0, v.isLarge(), v.Len()
	ed.key, ed.run, ed.patch = append(ed.key[:0], key...), append(ed.run[:0], v.run()...), ed.patch[:0]
	if ed.inPlace {
		ed.large = v.entry
	}
	if ed.touched, ed.logged = ed.touched[:0], tx.unlogged; t == record.Hash && tx.store.deadlines != nil {
		ed.openDeadlines()
	}
	tx.editor = ed
	return ed
}

// finishEdit closes an editor that a failing command left open.
func (tx *Tx) finishEdit() {
	if tx.editor != nil {
		tx.editor.Done()
	}
}

// Len counts the members.
func (ed *Editor) Len() int {
	if ed.large != 0 {
		return ed.large.large().count
	}
	return ed.count
}

// Get returns a member's value, which is valid only until the editor's next call.
func (ed *Editor) Get(name []byte) (value []byte, ok bool) {
	if ed.large != 0 {
		return ed.tx.store.member(ed.large, name)
	}
	value, from, to := findPacked(ed.run, name)
	return value, from < to
}

// Score returns the score of a sorted set's member.
func (ed *Editor) Score(name []byte) (score float64, ok bool) { return scoreOf(ed.Get(name)) }

// SetScore adds or moves a sorted set's member. The score must not be NaN.
func (ed *Editor) SetScore(name []byte, score float64) (added bool) {
	var value [scoreBytes]byte
	binary.LittleEndian.PutUint64(value[:], math.Float64bits(score))
	return ed.Set(name, value[:])
}

// Set adds or replaces a member of a hash, which loses any deadline, or with a nil value of a set.
func (ed *Editor) Set(name, value []byte) (added bool) {
	if !isValidValue(ed.typ, value) {
		panic(fmt.Sprintf("store: a %v's member cannot have this value of %d bytes", ed.typ, len(value)))
	}
	it, differs := Item{name, value}, ed.dropDeadline(name) || ed.tx.replaying // a logged member is known to differ
	if ed.large != 0 {
		return ed.setLarge(it, differs)
	}
	old, from, to := findPacked(ed.run, name)
	count := ed.count
	if added = from == to; added {
		count++
	} else if !differs && bytes.Equal(old, value) {
		return false
	}
	if !fitsPacked(count, len(ed.run)-(to-from)+it.encodedBytes(ed.typ)) {
		ed.large = ed.tx.store.unpack(ed.typ, ed.key, ed.run)
		return ed.setLarge(it, true)
	}
	encoded := ed.log(record.Member{Name: name, Value: value})
	if ed.typ == record.SortedSet {
		it, _ = cutItem(encoded, ed.typ) // the arguments may point into run
		ed.run = slices.Delete(ed.run, from, to)
		_, from = findPackedPlace(ed.run, func(other Item) bool { return other.compare(it) < 0 })
		to = from
	}
	ed.run, ed.count = slices.Replace(ed.run, from, to, encoded...), count
	return added
}

func (ed *Editor) setLarge(it Item, differs bool) (added bool) {
	s := ed.tx.store
	var at spot
	if s.seekMember(&at, ed.large, it.Name); !differs && at.found && bytes.Equal(at.entry().value(), it.Value) {
		return false
	}
	ed.log(record.Member{Name: it.Name, Value: it.Value})
	item := s.newItem(it)
	old := s.setMemberAt(&at, ed.large, item)
	if old == 0 {
		ed.keep(undoAddMember, item.retain())
	} else {
		ed.keep(undoSetMember, old)
	}
	return old == 0
}

// SetRow adds or replaces a timeline's row. It is logged even if it is as it was, which saves looking.
func (ed *Editor) SetRow(name, value []byte) {
	if ed.large == 0 {
		ed.large = ed.tx.store.newLarge(ed.typ, ed.key)
	}
	ed.setLarge(Item{name, value}, true)
}

// Remove removes a member, and reports whether it existed.
func (ed *Editor) Remove(name []byte) bool {
	if ed.dropDeadline(name); ed.large != 0 {
		return ed.removeLarge(name)
	}
	_, from, to := findPacked(ed.run, name)
	if from < to {
		ed.log(record.Member{Name: name, Removed: true})
		ed.run, ed.count = slices.Delete(ed.run, from, to), ed.count-1
	}
	return from < to
}

func (ed *Editor) removeLarge(name []byte) bool {
	s := ed.tx.store
	var at spot
	if s.seekMember(&at, ed.large, name); !at.found {
		return false
	}
	ed.log(record.Member{Name: name, Removed: true})
	ed.keep(undoSetMember, s.removeMemberAt(&at, ed.large))
	return true
}

// begin comes before each change.
func (ed *Editor) begin() {
	if ed.inPlace && !ed.changed {
		ed.large = ed.tx.store.own(ed.at, ed.key, ed.tx.swap)
	}
	ed.changed = true
}

// log begins a change. It returns m as encoded in the patch.
func (ed *Editor) log(m record.Member) []byte {
	if ed.begin(); ed.logged && ed.large != 0 {
		return nil
	}
	start := len(ed.patch)
	ed.patch = record.AppendMember(ed.patch, m)
	return ed.patch[start:]
}

func (ed *Editor) keep(kind stepKind, item entry) {
	if ed.inPlace {
		ed.tx.keep(kind, item, 0)
	} else {
		ed.tx.store.release(item)
	}
}

// Done logs a Put for a new key, a Delete for an emptied one, a Patch for any
// other, or nothing if nothing changed. A TouchFields follows if deadlines were set. Call it once.
func (ed *Editor) Done() {
	if ed.tx.editor = nil; ed.deadlines != nil {
		ed.closeDeadlines()
	}
	if ed.changed {
		ed.save()
	}
	if len(ed.touched) > 0 {
		ed.tx.log(&record.Change{Op: record.TouchFields, Type: record.Hash, Key: ed.key, Value: ed.touched})
	}
	ed.tx, ed.at = nil, position{}
	if cap(ed.patch)+cap(ed.touched) <= maxPooledPatchBytes {
		editors.Put(ed)
	}
}

func (ed *Editor) save() {
	tx, old := ed.tx, ed.at.value()
	if ed.inPlace {
		tx.keepKey(undoEdit, ed.key, 0)
	}
	if ed.Len() == 0 {
		if !ed.inPlace {
			tx.store.releaseIfAny(ed.large)
		}
		if old.Exists() {
			tx.remove(ed.at, ed.key)
		}
		return
	}
	v := Value{entry: ed.large, deadline: old.deadline}
	if ed.large == 0 {
		v.entry = tx.store.newPacked(ed.typ, ed.key, ed.count, ed.run)
	}
	if !old.Exists() {
		tx.put(ed.at, ed.key, v)
		return
	}
	if !ed.logged {
		tx.log(&record.Change{Op: record.Patch, Type: ed.typ, Key: ed.key, Value: ed.patch})
	}
	if !ed.inPlace {
		tx.swap(ed.at, ed.key, v)
	}
}
