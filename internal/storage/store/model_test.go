package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/storage/record"
)

// model is the reference keyspace. Its values never change, so a shallow clone is a snapshot.
type model map[string]modelValue

type modelValue struct {
	typ      record.Type
	deadline int64
	text     string
	members  map[string]string
	list     []string
	expiries map[string]int64 // of a hash's fields
}

// at returns what is left of m once all that is due has expired.
func (m modelValue) at(now int64) modelValue {
	if isDue(m.deadline, now) {
		return modelValue{}
	}
	cloned := false
	for name, deadline := range m.expiries {
		if deadline <= now {
			if !cloned {
				m.members, m.expiries, cloned = maps.Clone(m.members), maps.Clone(m.expiries), true
			}
			delete(m.members, name)
			delete(m.expiries, name)
		}
	}
	if cloned && len(m.members) == 0 {
		return modelValue{}
	}
	return m
}

func (m model) expire(key string, now int64) {
	if m[key] = m[key].at(now); m[key].typ == record.None {
		delete(m, key)
	}
}

func readExpiries(tx *Tx, key string) map[string]int64 {
	expiries := map[string]int64{}
	for name, deadline := range tx.FieldDeadlines([]byte(key)).All() {
		expiries[string(name)] = deadline
	}
	return expiries
}

func (m modelValue) equal(o modelValue) bool {
	return m.typ == o.typ && m.deadline == o.deadline && m.text == o.text &&
		maps.Equal(m.members, o.members) && slices.Equal(m.list, o.list) && maps.Equal(m.expiries, o.expiries)
}

func score(value string) float64 { return Item{Value: []byte(value)}.Score() }

func scoreValue(f float64) string {
	return string(binary.LittleEndian.AppendUint64(nil, math.Float64bits(f)))
}

func (m modelValue) sorted() []string {
	return slices.SortedFunc(maps.Keys(m.members), func(a, b string) int {
		return cmp.Or(cmp.Compare(score(m.members[a]), score(m.members[b])), strings.Compare(a, b))
	})
}

func readValue(t testing.TB, v Value) modelValue {
	m := modelValue{typ: v.Type(), deadline: v.Deadline(), text: string(v.Bytes()), members: map[string]string{}}
	for it := range v.All() {
		if m.typ == record.List {
			m.list = append(m.list, string(it.Name))
		} else {
			m.members[string(it.Name)] = string(it.Value)
		}
	}
	if n := len(m.text) + len(m.members) + len(m.list); n != v.Len() || n == 0 && m.typ > record.String {
		t.Fatalf("a %v of length %d yields %d", m.typ, v.Len(), n)
	}
	if n := len(v.AppendTo(nil)); n != v.EncodedBytes() {
		t.Fatalf("a %v encodes to %d bytes, not %d", m.typ, n, v.EncodedBytes())
	}
	return m
}

// readStore returns all that s holds, due or not.
func readStore(t testing.TB, s *Store) model {
	tx, m, expiring, timed := s.Begin(0, nil), model{}, 0, 0
	for _, key := range scanKeys(tx, 100) {
		v := tx.Get([]byte(key))
		read := readValue(t, v)
		read.expiries = readExpiries(tx, key)
		if m[key] = read; len(read.expiries) > 0 {
			timed++
			if soonest := slices.Min(slices.Collect(maps.Values(read.expiries))); !isDue(s.NextDeadline(), soonest) {
				t.Fatalf("NextDeadline is %d, but a field of %q is due at %d", s.NextDeadline(), key, soonest)
			}
		}
		if v.isLarge() {
			checkTree(t, v.entry.large().names.root)
			checkTree(t, v.entry.large().ranks.root)
		}
		if d := v.Deadline(); d != 0 {
			if expiring++; s.NextDeadline() == 0 || s.NextDeadline() > d {
				t.Fatalf("NextDeadline is %d, but %q is due at %d", s.NextDeadline(), key, d)
			}
		}
	}
	if s.deadlines != nil && s.deadlines.Len() != timed {
		t.Fatalf("%d hashes have deadlines, but %d are kept", timed, s.deadlines.Len())
	}
	if s.Len() != len(m) || s.Expiring() != expiring {
		t.Fatalf("Len %d and Expiring %d, but found %d and %d", s.Len(), s.Expiring(), len(m), expiring)
	}
	return m
}

func scanKeys(tx *Tx, count int) (keys []string) {
	for cursor := uint32(0); ; {
		cursor = tx.Scan(cursor, count, func(key []byte, _ record.Type) { keys = append(keys, string(key)) })
		if cursor == 0 {
			return keys
		}
	}
}

func checkTree(t testing.TB, n node) {
	if n == 0 {
		return
	}
	b := n.body()
	if b.n == 0 || b.refs == 0 || !slices.IsSorted(b.orders[:b.n]) {
		t.Fatalf("node with %d references has orders %v", b.refs, b.orders[:b.n])
	}
	for i := 0; b.height > 0 && i < int(b.n); i++ {
		c := b.child(i)
		if c.height != b.height-1 || c.orders[0] != b.orders[i] || c.countBefore(int(c.n)) != int(b.counts[i]) {
			t.Fatalf("child %d at height %d does not match its parent", i, c.height)
		}
		checkTree(t, node(b.children[i]))
	}
}

func requireHolds(t testing.TB, what string, s *Store, want model) {
	t.Helper()
	got := readStore(t, s)
	for key, v := range want {
		if !v.equal(got[key]) {
			t.Fatalf("%s: key %.40q is\n%.300v, want\n%.300v", what, key, fmt.Sprint(got[key]), fmt.Sprint(v))
		}
	}
	if len(got) != len(want) {
		t.Fatalf("%s: %d keys, want %d", what, len(got), len(want))
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newTestArena fails the test if its stores, once closed, leave anything behind.
func newTestArena(t testing.TB) *Arena {
	a := NewArena()
	t.Cleanup(func() {
		for more := true; more; {
			more = a.Reclaim()
		}
		if a.Used() != 0 && !t.Failed() {
			t.Errorf("%d bytes leaked", a.Used())
		}
		a.Close()
	})
	return a
}

func newTestStore(t testing.TB, a *Arena, seed uint64) *Store {
	s := New(a, seed)
	t.Cleanup(s.Close)
	return s
}

// world runs random operations on an active store, a replica, snapshots and the model.
type world struct {
	*testing.T
	*rand.Rand
	arena           *Arena
	active, replica *Store
	keys, names     int // how many distinct ones to draw from
	now             int64
	tx              *Tx
	model           model

	saved    model // as of the last release
	released record.Index
	tail     []commit

	snapshot *Snapshot
	loaded   *Store
	atStart  model
}

type commit struct {
	changes []byte
	after   model
}

func TestAgainstModel(t *testing.T) {
	shapes := []struct{ keys, names, steps int }{{4, 6, 3000}, {6, 400, 1000}, {3, 9000, 120}, {4000, 4, 150}}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			shape, a := shapes[seed%uint64(len(shapes))], newTestArena(t)
			w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), arena: a, keys: shape.keys, names: shape.names, now: 1000,
				active: newTestStore(t, a, seed), replica: newTestStore(t, a, ^seed), model: model{}, saved: model{}}
			for range shape.steps {
				w.step()
			}
			w.release(len(w.tail))
			requireHolds(t, "active", w.active, w.model)
			requireHolds(t, "replica", w.replica, w.model)
			w.endSnapshot()
		})
	}
}

func (w *world) step() {
	w.now += w.Int64N(3)
	w.transact()
	switch n := w.IntN(len(w.tail) + 1); w.IntN(12) {
	case 0:
		w.active.Undo(w.released + record.Index(n))
		if w.tail, w.model = w.tail[:n], maps.Clone(w.saved); n > 0 {
			w.model = maps.Clone(w.tail[n-1].after)
		}
		requireHolds(w, "after undo", w.active, w.model)
	case 1, 2, 3:
		w.release(n)
	case 4:
		requireHolds(w, "replica", w.replica, w.saved)
	case 5:
		w.promoteBriefly()
	}
	w.stepSnapshot()
	if w.IntN(4) == 0 {
		w.arena.EndCompaction()
		w.arena.BeginCompaction()
	}
	w.active.Compact()
	w.replica.Compact()
}

// promoteBriefly has the replica take the unsaved changes over, and then lose them.
func (w *world) promoteBriefly() {
	for i, c := range w.tail {
		must(w, w.replica.Redo(c.changes, w.released+record.Index(i+1)))
	}
	requireHolds(w, "promoted replica", w.replica, w.model)
	w.replica.Undo(w.released)
	requireHolds(w, "deposed replica", w.replica, w.saved)
}

func (w *world) release(n int) {
	w.released += record.Index(n)
	w.active.Release(w.released)
	for _, c := range w.tail[:n] {
		must(w, w.replica.Apply(c.changes))
		w.saved = c.after
	}
	w.tail = w.tail[n:]
}

func (w *world) stepSnapshot() {
	if w.snapshot == nil {
		w.loaded = New(w.arena, w.Uint64())
		if w.IntN(3) == 0 {
			w.snapshot, w.atStart = w.replica.Snapshot(), w.saved
		} else {
			w.snapshot, w.atStart = w.active.Snapshot(), maps.Clone(w.model)
		}
		return
	}
	changes, done := w.snapshot.Next(nil, w.IntN(4*(w.keys+w.names)))
	must(w, w.loaded.Apply(changes))
	if done {
		requireHolds(w, "snapshot", w.loaded, w.atStart)
	}
	if done || w.IntN(100) == 0 {
		w.endSnapshot()
	}
}

func (w *world) endSnapshot() {
	if w.snapshot != nil {
		w.snapshot.Close()
		w.loaded.Close()
		w.snapshot = nil
	}
}

func (w *world) transact() {
	before := maps.Clone(w.model)
	w.tx = w.active.Begin(w.now, nil)
	w.tx.patience = math.MaxInt // the model leaves no field due
	for range 1 + w.IntN(3+w.keys/8) {
		w.operate(w.key())
	}
	changes, count := w.tx.Changes()
	if got := len(cutChanges(w, changes)); got != count {
		w.Fatalf("%d changes are counted as %d", got, count)
	}
	if w.IntN(8) == 0 {
		w.tx.Abort()
		w.model = before
		requireHolds(w, "after abort", w.active, w.model)
		return
	}
	w.tail = append(w.tail, commit{changes, maps.Clone(w.model)})
	w.tx.Commit(w.released + record.Index(len(w.tail)))
}

func cutChanges(t testing.TB, b []byte) (changes []record.Change) {
	for len(b) > 0 {
		var c record.Change
		var err error
		b, err = c.Cut(b)
		must(t, err)
		changes = append(changes, c)
	}
	return changes
}

// key draws a key and looks it up, which expires it if it is due.
func (w *world) key() string {
	n := w.IntN(w.keys)
	key := fmt.Sprint("k", n)
	if n == 1 {
		key += strings.Repeat("long", 300)
	}
	w.model.expire(key, w.now)
	if got := w.tx.Get([]byte(key)).Type(); got != w.model[key].typ {
		w.Fatalf("%.40q is a %v, want a %v", key, got, w.model[key].typ)
	}
	return key
}

func (w *world) name() string { return strings.TrimPrefix(fmt.Sprint(w.IntN(w.names)), "0") }

func (w *world) text() string {
	if w.IntN(4*w.names+200) == 0 {
		return strings.Repeat(w.name(), 1+w.IntN(40000))
	}
	return w.name()
}

func (w *world) score() float64 {
	special := []float64{math.Inf(-1), -1.5, math.Copysign(0, -1), 0, math.Inf(1)}
	if w.IntN(2) == 0 {
		return special[w.IntN(len(special))]
	}
	return float64(w.IntN(w.names) - w.names/2)
}

func (w *world) deadline() int64 { return max(0, w.Int64N(3)-1) * (w.now + 1 + w.Int64N(60)) }

func (w *world) operate(key string) {
	k := []byte(key)
	m, exists := w.model[key]
	switch op := w.IntN(40); {
	case op < 1 || op < 20 && w.keys > 100:
		m = modelValue{typ: record.String, text: w.text(), deadline: w.deadline()}
		w.tx.SetString(k, []byte(m.text), m.deadline)
		w.model[key] = m
	case op < 3 || op == 20 && w.keys > 100:
		w.require(w.tx.Delete(k) == exists, "Delete")
		delete(w.model, key)
	case op < 5:
		if m.deadline = w.deadline(); exists {
			w.model[key] = m
		}
		w.require(w.tx.SetDeadline(k, m.deadline) == exists, "SetDeadline")
	case op < 7:
		w.copy(key, w.key())
	case op == 21 && w.IntN(4+w.keys/4) == 0:
		w.tx.Clear()
		clear(w.model)
	case op == 22 && w.IntN(1+w.keys/100) == 0:
		for more := true; more; {
			more = w.tx.ExpireDue(1 + w.IntN(100))
		}
		for key := range w.model {
			w.model.expire(key, w.now)
		}
		w.require(w.tx.Len() == len(w.model) && !isDue(w.active.NextDeadline(), w.now), "ExpireDue")
	case op < 27:
		w.require(maps.Equal(readExpiries(w.tx, key), m.expiries), "FieldDeadlines")
		m.expiries = nil
		w.read(w.tx.Get(k), m)
	default:
		if !exists {
			m.typ = record.String + record.Type(w.IntN(5))
		}
		switch m.typ {
		case record.String:
			w.overwrite(key, m)
			_, err := w.tx.Edit(k, record.Hash)
			w.require(err != nil && w.tx.Splice(k, 0, 0, k) != nil, "wrong type")
		case record.List:
			w.splice(key, m)
		default:
			w.edit(key, m)
		}
	}
}

func (w *world) require(ok bool, what string) {
	w.Helper()
	if !ok {
		w.Fatalf("%s disagrees with the model", what)
	}
}

func (w *world) copy(from, to string) {
	m, exists := w.model[from]
	if exists {
		w.model[to] = m
	}
	switch v, way := w.tx.Get([]byte(from)), w.IntN(4); {
	case way == 0:
		w.require(w.tx.Copy([]byte(from), []byte(to)) == exists, "Copy")
	case way == 1 && exists:
		if w.tx.RenameByName([]byte(from), []byte(to)); from != to {
			delete(w.model, from)
		}
	case way <= 2:
		if w.require(w.tx.Rename([]byte(from), []byte(to)) == exists, "Rename"); from != to {
			delete(w.model, from)
		}
	default:
		w.require((w.tx.Put([]byte(to), v.Type(), v.AppendTo(nil), v.Deadline()) == nil) == exists, "Put")
		if m.expiries = nil; exists {
			w.model[to] = m
		}
	}
}

// overwrite writes inside a string, across its end and beyond it. Strings soon grow long enough to be changed in place.
func (w *world) overwrite(key string, m modelValue) {
	offset := max(0, []int{len(m.text), w.IntN(len(m.text) + 1), len(m.text) + w.IntN(80) - 10, w.IntN(160_000 / (1 + w.keys/8))}[w.IntN(4)])
	part := strings.Repeat(w.name(), 1+w.IntN(1+w.IntN(2)*2000/(1+w.keys/8)))
	padded := m.text + strings.Repeat("\x00", max(0, offset+len(part)-len(m.text)))
	m.text = padded[:offset] + part + padded[offset+len(part):]
	length, err := w.tx.Overwrite([]byte(key), offset, []byte(part), LongTextBytes)
	w.require(err == nil && length == len(m.text), "Overwrite")
	w.model[key] = m
}

// batch draws how many items one write touches.
func (w *world) batch() int { return w.IntN([]int{3, 3, w.names}[w.IntN(3)]) }

func (w *world) splice(key string, m modelValue) {
	start := []int{0, len(m.list), w.IntN(len(m.list) + 1)}[w.IntN(3)]
	count := min(w.batch(), len(m.list)-start)
	var insert [][]byte
	var texts []string
	for range w.batch() {
		texts = append(texts, w.text())
		insert = append(insert, []byte(texts[len(texts)-1]))
	}
	must(w, w.tx.Splice([]byte(key), start, count, insert...))
	m.list = slices.Concat(m.list[:start], texts, m.list[start+count:])
	if w.model[key] = m; len(m.list) == 0 {
		delete(w.model, key)
	}
}

func (w *world) edit(key string, m modelValue) {
	ed, err := w.tx.Edit([]byte(key), m.typ)
	must(w, err)
	old := m.members
	m.members = map[string]string{}
	maps.Copy(m.members, old)
	m.expiries = maps.Collect(maps.All(m.expiries))
	removals := w.IntN(5)
	for range 2 * w.batch() {
		name := w.name()
		want, exists := m.members[name]
		got, ok := ed.Get([]byte(name))
		w.require(ok == exists && string(got) == want, "Editor.Get")
		w.require(ed.Deadline([]byte(name)) == m.expiries[name], "Editor.Deadline")
		delete(m.expiries, name)
		if w.IntN(4) < removals {
			w.require(ed.Remove([]byte(name)) == exists, "Remove")
			delete(m.members, name)
			continue
		}
		switch m.members[name] = ""; m.typ {
		case record.Hash:
			m.members[name] = w.text()
		case record.SortedSet:
			m.members[name] = scoreValue(w.score())
		}
		w.require(ed.Set([]byte(name), []byte(m.members[name])) != exists, "Set")
	}
	if w.IntN(20) == 0 {
		for _, name := range slices.Sorted(maps.Keys(m.members)) {
			w.require(ed.Remove([]byte(name)), "Remove")
		}
		clear(m.members)
		clear(m.expiries)
	}
	if m.typ == record.Hash && w.IntN(3) > 0 {
		w.setDeadlines(ed, m)
	}
	w.require(ed.Len() == len(m.members), "Editor.Len")
	ed.Done()
	if w.model[key] = m; len(m.members) == 0 {
		delete(w.model, key)
	}
}

// setDeadlines changes those of a few fields, or of all.
func (w *world) setDeadlines(ed *Editor, m modelValue) {
	oneIn := 1 + w.IntN(4)
	for _, name := range slices.Sorted(maps.Keys(m.members)) {
		if w.IntN(oneIn) > 0 {
			continue
		}
		deadline := w.now + w.Int64N(30)
		if oneIn > 1 && w.IntN(4) == 0 {
			deadline = 0
		}
		ed.SetDeadline([]byte(name), deadline)
		if delete(m.expiries, name); deadline > w.now {
			m.expiries[name] = deadline
		} else if deadline != 0 {
			delete(m.members, name)
		}
	}
}

func (w *world) read(v Value, m modelValue) {
	w.require(readValue(w, v).equal(m), "Get")
	if m.typ <= record.String {
		return
	}
	all := slices.Collect(v.All())
	from, to := w.IntN(len(all)), w.IntN(len(all)+1)
	want := all[from:max(from, to)]
	same := func(a, b Item) bool { return bytes.Equal(a.Name, b.Name) && bytes.Equal(a.Value, b.Value) }
	backward := slices.Collect(v.Backward(from, to))
	slices.Reverse(backward)
	w.require(slices.EqualFunc(slices.Collect(v.Range(from, to)), want, same), "Range")
	w.require(slices.EqualFunc(backward, want, same) && same(v.At(from), all[from]), "Backward or At")
	if m.typ == record.List {
		return
	}
	scanned, visits := map[string]string{}, 0
	for cursor, first := uint64(0), true; first || cursor != 0; first = false {
		cursor = v.Scan(cursor, w.IntN(40), func(it Item) { scanned[string(it.Name)], visits = string(it.Value), visits+1 })
	}
	w.require(maps.Equal(scanned, m.members) && visits == len(scanned), "Scan")
	if m.typ == record.SortedSet {
		w.readSorted(v, m, all)
	}
}

func (w *world) readSorted(v Value, m modelValue, all []Item) {
	sorted := m.sorted()
	w.require(slices.EqualFunc(all, sorted, func(it Item, name string) bool { return string(it.Name) == name }), "order")
	name, bound := w.name(), w.score()
	rank, ok := v.Rank([]byte(name))
	w.require(ok && sorted[rank] == name || !ok && !slices.Contains(sorted, name), "Rank")
	below, upTo := 0, 0
	for _, value := range m.members {
		if score(value) < bound {
			below++
		}
		if score(value) <= bound {
			upTo++
		}
	}
	w.require(v.CountBelowScore(bound, false) == below && v.CountBelowScore(bound, true) == upTo, "CountBelowScore")
}
