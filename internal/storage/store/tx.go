package store

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// Tx is one command, transaction or script. Every method that names a key first
// expires it, or its fields, if due. Deadlines are Unix milliseconds, or 0 for none.
type Tx struct {
	store  *Store
	now    int64
	nowUs  int64 // 0 until NowUs is called
	toldUs int64 // what that returns
	buf    []byte
	start  int // where the changes begin in buf
	count  int
	steps  int     // the length of the undo log at Begin
	editor *Editor // the open one, if any
	Usage
	commands uint32 // in all Txs of this store
	ended    bool   // by Commit or Abort
	// replaying is set while Apply or Redo runs. Nothing is then expired.
	replaying bool
	final     bool   // while Apply runs: nothing is kept for undo
	unlogged  bool   // while replaying, and in a store of deadlines
	long      bool   // TakeTime has been called
	leftDue   bool   // it has looked up a hash, and had no patience for some due fields
	leftKey   []byte // that hash's
	patience  int    // for expiring fields (fields.go)
	hiddenMs  int64  // see HiddenMs
	passedMs  int64  // see PassedMs
	latestUs  int64  // the last nowUs of any Tx of this store

	// Told, if it is set after Begin, is what NowUs must pass.
	Told *Told

	// Held, if it is set after Begin, is the keys that are on loan (loans.go).
	Held   Held
	met    record.Index
	guests *Guests // between Host and Evict

	// Untouched, if it is set after Begin, keeps lookups from counting as uses of their keys (uses.go).
	Untouched bool

	// Limit, if it is set after Begin, is the store's own limit on memory (room.go).
	Limit        int64
	bytesAtBegin int64
	overdraft    int64          // what the store's will be
	promised     int64          // its part of the arena's
	refused      bool           // a write was left out for lack of memory
	gapBytes     int            // of the zeros that Overwrite has added without logging them
	loggedWhole  map[string]int // how often it has rewritten each string since the Tx passed thriftyBytes
}

// Begin starts a Tx that appends its changes to buf. One that changed anything
// must end with Commit or Abort before the next begins.
func (s *Store) Begin(nowMs int64, buf []byte) *Tx {
	tx := &s.tx
	tx.now, tx.buf, tx.count, tx.steps, tx.ended = nowMs, buf, 0, len(s.undo.steps), false
	tx.nowUs, tx.start, tx.patience, tx.long, tx.leftDue = 0, len(buf), quickPatience, false, false
	tx.overdraft = s.overdraft
	s.cache.forgetUncounted()
	tx.Usage, tx.Limit, tx.bytesAtBegin, tx.refused, tx.gapBytes = Usage{}, 0, s.Bytes(), false, 0
	tx.loggedWhole, tx.hiddenMs, tx.passedMs, tx.Held, tx.met, tx.Told, tx.Untouched = nil, 0, 0, nil, 0, nil, false
	return tx
}

// Now is the time given to Begin.
func (tx *Tx) Now() int64 { return tx.now }

// Changes returns Begin's buffer with the changes so far, and their number.
// After Commit it is good until the next Release.
func (tx *Tx) Changes() (buf []byte, count int) { return tx.buf, tx.count }

// LoggedBytes is the size of the changes so far.
func (tx *Tx) LoggedBytes() int { return len(tx.buf) - tx.start }

// Commit keeps the undo under i, which must not be below any earlier commit's that is still held.
func (tx *Tx) Commit(i record.Index) {
	if tx.ended = true; tx.Expired|tx.Evicted > 0 {
		tx.store.arena.expired.Add(uint64(tx.Expired))
		tx.store.arena.evicted.Add(uint64(tx.Evicted))
	}
	u := &tx.store.undo
	tx.store.overdraft = max(tx.overdraft, 0)
	tx.store.forgetFresh()
	tx.endPromise()
	for k := len(u.steps) - 1; k >= u.first && u.steps[k].index == uncommitted; k-- {
		u.steps[k].index = i
	}
	if d := tx.store.deadlines; d != nil {
		d.tx.Commit(i)
	}
}

// Abort undoes everything since Begin. The changes must then be thrown away.
func (tx *Tx) Abort() {
	tx.endPromise()
	tx.finishEdit()
	if tx.ended = true; tx.count > 0 || len(tx.store.undo.steps) != tx.steps { // a read need not fetch the undo log
		tx.store.Undo(uncommitted - 1)
	}
}

// Len counts the keys, those that are due but not yet expired included.
func (tx *Tx) Len() int { return tx.store.Len() }

// Get returns key's value, which reads as empty if there is none.
func (tx *Tx) Get(key []byte) Value {
	v := tx.find(key).value()
	v.mem = &tx.store.memory
	tx.noteGet(v.Exists())
	return v
}

// GetAs is Get, but returns ErrWrongType if the key exists with another type.
func (tx *Tx) GetAs(key []byte, t record.Type) (Value, error) {
	v := tx.Get(key)
	if !v.canBe(t) {
		return Value{}, ErrWrongType
	}
	return v, nil
}

// SetString replaces whatever key holds, and its deadline.
func (tx *Tx) SetString(key, value []byte, deadline int64) {
	p := tx.find(key)
	v := Value{entry: tx.store.newEntry(record.String, key, value), deadline: validDeadline(deadline)}
	tx.log(&record.Change{Op: record.Put, Type: record.String, Key: key, Deadline: v.deadline, Value: value})
	tx.replace(p, key, v)
}

// Put replaces whatever key holds with a value encoded as by Value.AppendTo. It
// returns record.ErrMalformed, and changes nothing, for a bad or empty collection. It may return ErrNoRoom.
func (tx *Tx) Put(key []byte, t record.Type, value []byte, deadline int64) error {
	e, err := tx.decode(key, t, value)
	if err == nil {
		tx.put(tx.find(key), key, Value{entry: e, deadline: validDeadline(deadline)})
	}
	return err
}

// SetDeadline replaces key's deadline, and reports whether the key exists. Setting
// the same one again is a change too, or streams and watches would depend on the millisecond.
func (tx *Tx) SetDeadline(key []byte, deadline int64) bool {
	leftDue := tx.leftDue
	p := tx.find(key)
	v := p.value()
	if tx.leftDue && !tx.allFieldsAreDue(v) { // the key stays, however many of its fields have yet to go
		tx.leftDue = leftDue
	}
	if deadline = validDeadline(deadline); v.Exists() && (v.deadline != 0 || deadline != 0) {
		tx.log(&record.Change{Op: record.Touch, Key: key, Deadline: deadline})
		tx.keepKey(undoTouch, key, v.deadline)
		tx.store.touch(p, key, deadline)
	}
	return v.Exists()
}

// Delete removes key, and reports whether it existed.
func (tx *Tx) Delete(key []byte) bool {
	leftDue := tx.leftDue
	p := tx.find(key)
	if tx.leftDue && tx.allFieldsAreDue(p.value()) { // it is as good as gone, as for Peek
		tx.leftDue = leftDue
		return false
	}
	existed := p.value().Exists()
	if existed {
		tx.remove(p, key)
	}
	return existed
}

// Copy gives to the value and deadlines of from, and reports whether from exists.
// It logs the whole value: see Value.EncodedBytes. The two share no memory, since they would
// not on a replica or after a restart, and limits must see what the copy takes there.
func (tx *Tx) Copy(from, to []byte) bool { return tx.copy(from, to, false) }

func (tx *Tx) copy(from, to []byte, share bool) bool {
	v := tx.Get(from)
	if !v.Exists() || bytes.Equal(from, to) {
		return v.Exists()
	}
	switch {
	case share || !v.isLarge():
		v.entry = tx.store.clone(v.entry, to)
	case tx.expect(v.Type(), v.Len(), v.EncodedBytes()):
		v.entry = tx.store.rebuild(v, to)
	default:
		return true // and EndCommand reports it
	}
	tx.put(tx.find(to), to, v)
	tx.copyDeadlines(from, to, share)
	return true
}

// Clear removes every key.
func (tx *Tx) Clear() {
	s := tx.store
	if !tx.replaying {
		tx.meetAll()
	}
	if s.Len() == 0 {
		return
	}
	tx.log(&record.Change{Op: record.Clear})
	s.watch(nil)
	if tx.final {
		s.releaseTable(s.keys)
	} else {
		s.undo.cleared = append(s.undo.cleared, s.keys)
		s.undo.push(undoClear, 0, 0)
	}
	if s.keys = newTable(&s.memory); s.deadlines != nil {
		tx.deadlinesTx().Clear()
	}
}

// validDeadline turns a time before 1970 into one that a change can carry and is as surely past.
func validDeadline(deadline int64) int64 {
	if deadline < 0 {
		return 1
	}
	return deadline
}

// find looks key up, after expiring it or its fields if they are due.
func (tx *Tx) find(key []byte) position { return tx.lookUp(key, true) }

// findKey leaves the fields alone.
func (tx *Tx) findKey(key []byte) position { return tx.lookUp(key, false) }

func (tx *Tx) lookUp(key []byte, withFields bool) position {
	if tx.editor != nil {
		panic(fmt.Sprintf("store: key %q is used while an Editor is open", key))
	}
	p := tx.store.find(key)
	if tx.Held != nil && tx.meets(key) {
		return p
	}
	if isDue(p.value().deadline, tx.now) && !tx.replaying {
		tx.expire(p, key)
		p = tx.store.keys.find(p.hash, key)
	} else if tx.store.deadlines != nil && withFields && tx.fieldsMayBeDue() {
		p = tx.expireDueFields(p, key)
	}
	if tx.store.cache != nil && !tx.replaying && !tx.Untouched {
		tx.noteLookup(p, key)
	}
	return p
}

// swap stores v at p, taking over its reference, and keeps undo.
func (tx *Tx) swap(p position, key []byte, v Value) {
	switch old := tx.store.swap(p, key, v); {
	case tx.final:
		tx.store.releaseIfAny(old.entry)
	case tx.store.undo.supersedes(old, v):
	case old.Exists():
		tx.keep(undoReplace, old.entry, old.deadline)
	default:
		tx.keep(undoCreate, v.entry.retain(), 0)
		if s := tx.store; s.cache != nil && !tx.replaying {
			s.setUse(s.keys.find(p.hash, key), s.cache.fresh(tx.now))
		}
	}
}

// replace is swap for a value that has nothing of the old one.
func (tx *Tx) replace(p position, key []byte, v Value) {
	if tx.store.deadlines != nil {
		tx.dropDeadlines(p, key)
	}
	tx.swap(p, key, v)
}

// keep adds an undo step, which takes over a reference to e.
func (tx *Tx) keep(kind stepKind, e entry, n int64) {
	if tx.final {
		tx.store.releaseIfAny(e)
	} else {
		tx.store.undo.push(kind, e, n)
	}
}

// keepKey adds an undo step that needs only a key. Holding the key's own entry
// would make it shared, and so make the next write to a large collection copy nodes.
func (tx *Tx) keepKey(kind stepKind, key []byte, n int64) {
	if !tx.final {
		tx.keep(kind, tx.store.newEntry(record.None, key, nil), n)
	}
}

func (tx *Tx) put(p position, key []byte, v Value) {
	tx.logValue(record.Put, key, v)
	tx.replace(p, key, v)
}

func (tx *Tx) remove(p position, key []byte) {
	tx.log(&record.Change{Op: record.Delete, Key: key})
	tx.replace(p, key, Value{})
}

func (tx *Tx) log(c *record.Change) {
	if !tx.unlogged {
		value := c.Value
		c.Value = nil
		tx.buf = host.AppendLong(appendChangeHead(tx.buf, c, len(value)), value)
		tx.count++
	}
}

// logValue logs a change that carries the whole of v.
func (tx *Tx) logValue(op record.Op, key []byte, v Value) {
	if !tx.unlogged {
		tx.buf = appendWhole(tx.buf, op, key, v)
		tx.count++
	}
}

func appendWhole(b []byte, op record.Op, key []byte, v Value) []byte {
	c := record.Change{Op: op, Type: v.Type(), Key: key, Deadline: v.deadline}
	return v.AppendTo(appendChangeHead(b, &c, v.EncodedBytes()))
}

// appendChangeHead encodes c up to its value, which the caller appends in place.
func appendChangeHead(b []byte, c *record.Change, valueBytes int) []byte {
	const headBytes = 1 + 3*binary.MaxVarintLen64
	b = c.Append(host.GrowLong(b, headBytes+len(c.Key)+valueBytes)) // ends with the length of an empty value
	return binary.AppendUvarint(b[:len(b)-1], uint64(valueBytes))
}
