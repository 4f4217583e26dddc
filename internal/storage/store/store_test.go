package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/baton/internal/storage/record"
)

func TestChangesHoldOnlyEffects(t *testing.T) {
	s := newTestStore(t, newTestArena(t), 1)
	key, a, b := []byte("k"), []byte("a"), []byte("b")
	edit := func(tx *Tx, change func(*Editor)) {
		ed, err := tx.Edit(key, record.Hash)
		must(t, err)
		change(ed)
		ed.Done()
	}
	tooLarge := make([]byte, record.MaxExpireValueBytes+1)
	for i, step := range []struct {
		do   func(*Tx)
		want string
	}{
		{func(tx *Tx) { edit(tx, func(ed *Editor) { ed.Set(a, a); ed.Remove(a) }) }, ""},
		{func(tx *Tx) { edit(tx, func(ed *Editor) { ed.Set(a, b); ed.Set(a, a) }) }, `put hash k 0 "\x01a\x02a";`},
		{func(tx *Tx) { edit(tx, func(ed *Editor) { ed.Set(a, a); ed.Remove(b) }) }, ""},
		{func(tx *Tx) { edit(tx, func(ed *Editor) { ed.Set(b, b); ed.Remove(a) }) }, `patch hash k 0 "\x01b\x02b\x01a\x00";`},
		{func(tx *Tx) { edit(tx, func(ed *Editor) { ed.Remove(b) }) }, `delete none k 0 "";`},
		{func(tx *Tx) { must(t, tx.Splice(key, 0, 0, a, b)) }, `put list k 0 "\x01a\x01b";`},
		{func(tx *Tx) { must(t, tx.Splice(key, 1, 1, a)) }, `patch list k 0 "\x01\x01\x01a";`},
		{func(tx *Tx) { tx.SetDeadline(key, 100) }, `touch none k 100 "";`},
		{func(tx *Tx) { tx.Scan(0, 10, func([]byte, record.Type) { t.Error("scanned a due key") }) }, ""},
		{func(tx *Tx) { tx.Get(key) }, `expire list k 100 "\x01a\x01a";`},
		{func(tx *Tx) { tx.SetString(key, a, 99); tx.SetString(key, b, 0) }, `put string k 99 "a";expire string k 99 "a";put string k 0 "b";`},
		{func(tx *Tx) { tx.Rename(key, a) }, `put string a 0 "b";delete none k 0 "";`},
		{func(tx *Tx) { tx.Clear(); tx.Clear() }, `clear none  0 "";`},
		{func(tx *Tx) { tx.SetString(key, tooLarge, 1); tx.buf = nil; tx.ExpireDue(1) }, `expire none k 1 "";`},
	} {
		tx := s.Begin(100, nil)
		step.do(tx)
		changes, _ := tx.Changes()
		tx.Commit(record.Index(i))
		var got strings.Builder
		for _, c := range cutChanges(t, changes) {
			fmt.Fprintf(&got, "%v %v %s %d %q;", c.Op, c.Type, c.Key, c.Deadline, c.Value)
		}
		if got.String() != step.want {
			t.Errorf("step %d logged %s, want %s", i, got.String(), step.want)
		}
	}
}

func TestScanVisitsLastingKeysOnceWhileTheTableGrowsAndShrinks(t *testing.T) {
	const lasting, passing = 1000, 20000
	d := newDriver(t, newTestArena(t), 1).fill(lasting)
	visits := map[string]int{}
	for cursor, round := uint32(0), 0; round == 0 || cursor != 0; round++ {
		tx, _ := d.begin(0)
		cursor = tx.Scan(cursor, 200, func(key []byte, _ record.Type) { visits[string(key)]++ })
		for i := lasting; i < passing; i++ {
			if tx, key := d.begin(i); round%2 == 0 {
				d.set(i, 0)
			} else {
				tx.Delete(key)
				d.commit(tx)
			}
		}
	}
	for i := range lasting {
		if n := visits[string(numbered(d.key, i))]; n != 1 {
			t.Fatalf("key %d was visited %d times", i, n)
		}
	}
}

func TestExpireDueFindsHoldsAmongSessions(t *testing.T) {
	const sessions, holds, batch = 30000, 500, 7
	d := newDriver(t, newTestArena(t), 1).fill(sessions)
	s := d.stores[0]
	for i := range holds {
		d.set(sessions+i, benchNow+1+int64(i/50))
	}
	for s.Len() > sessions {
		now, before := s.NextDeadline(), s.Len()
		for more := true; more; {
			tx := s.Begin(now, nil)
			more = tx.ExpireDue(batch)
			if _, n := tx.Changes(); n > batch {
				t.Fatalf("one call expired %d keys", n)
			}
			d.commit(tx)
		}
		if before-s.Len() != 50 {
			t.Fatalf("%d keys expired at %d, want 50", before-s.Len(), now-benchNow)
		}
	}
	if s.NextDeadline() != benchNow+sessionTTL {
		t.Errorf("the next deadline is %d ms away, want the sessions'", s.NextDeadline()-benchNow)
	}
}

func TestRandomKeyReachesEveryLiveKey(t *testing.T) {
	d := newDriver(t, newTestArena(t), 1).fill(2000)
	for i := 20; i < 2000; i++ {
		d.set(i, benchNow)
	}
	rng, seen := rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	tx, _ := d.begin(0)
	for range 2000 {
		key, _ := tx.RandomKey(rng.Uint64())
		seen[string(key)] = true
	}
	if len(seen) != 20 {
		t.Errorf("drew %d distinct keys, want 20", len(seen))
	}
	if key, ok := d.stores[0].Begin(math.MaxInt64, nil).RandomKey(7); ok {
		t.Errorf("drew %q, which is due", key)
	}
}

func TestCountBelowName(t *testing.T) {
	for _, n := range []int{10, 10000} {
		d, name := newDriver(t, newTestArena(t), 1), make([]byte, 8)
		d.edit(0, record.SortedSet, func(ed *Editor) {
			for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(n) {
				ed.SetScore(numbered(name, 2*i), 5)
			}
		})
		tx, key := d.begin(0)
		for i, v := 0, tx.Get(key); i < 2*n; i++ {
			below, upTo := v.CountBelowName(numbered(name, i), false), v.CountBelowName(name, true)
			if below != (i+1)/2 || upTo != i/2+1 {
				t.Fatalf("of %d names, %d are below %s and %d up to it", n, below, name, upTo)
			}
		}
	}
}

func TestDeepListAgainstSlice(t *testing.T) {
	c, rng := newCollections(t, 0), rand.New(rand.NewPCG(1, 2))
	var want [][]byte
	for round := range 60 {
		start := rng.IntN(len(want) + 1)
		count := rng.IntN(len(want)-start+1) >> rng.IntN(12)
		insert := make([][]byte, rng.IntN(200))
		if round == 0 {
			insert = make([][]byte, 300_000) // four levels
		}
		for i := range insert {
			insert[i] = numbered(make([]byte, 8), rng.Int())
		}
		c.splice(start, count, insert...)
		want = slices.Replace(want, start, start+count, insert...)
		v := c.get(listKey)
		checkTree(t, v.entry.large().ranks.root)
		for range 100 {
			if i := rng.IntN(len(want)); v.Len() != len(want) || !bytes.Equal(v.At(i).Name, want[i]) {
				t.Fatalf("round %d: element %d of %d differs", round, i, v.Len())
			}
		}
	}
}

func TestLargeCollectionsCostOnlyWhatChanges(t *testing.T) {
	c := newCollections(t, 20000)
	for i, write := range []func(){func() { c.hset(7) }, func() { c.zadd(7) }, func() { c.splice(7, 15000, c.name) }} {
		s := c.stores[i]
		sn, before := s.Snapshot(), s.Bytes()
		write()
		if grew := s.Bytes() - before; len(c.buf) > 100 || grew > 32<<10 {
			t.Errorf("a write to a %v logged %d bytes and took %d", c.get(i).Type(), len(c.buf), grew)
		}
		for done := false; !done; {
			var piece []byte
			piece, done = sn.Next(nil, 16<<10)
			if len(piece) > 17<<10 {
				t.Errorf("Next returned %d bytes", len(piece))
			}
		}
		sn.Close()
	}
}

func TestClearIsFreedInSteps(t *testing.T) {
	a := newTestArena(t)
	d := newDriver(t, a, 1).fill(20000)
	tx, _ := d.begin(0)
	tx.Clear()
	tx.Commit(d.index + 1)
	full := a.Used()
	d.stores[0].Release(d.index + 1)
	if a.Used() < full/2 || a.Used() >= full {
		t.Errorf("Release left %d of %d bytes", a.Used(), full)
	}
	for more := true; more; {
		more = d.stores[0].Reclaim()
	}
	if a.Used() != 0 {
		t.Errorf("%d bytes remain", a.Used())
	}
}

func TestSnapshotOutlivesItsStore(t *testing.T) {
	a := newTestArena(t)
	s, loaded := newDriver(t, a, 1).fill(3000).stores[0], newTestStore(t, a, 9)
	want, sn := readStore(t, s), s.Snapshot()
	defer sn.Close()
	s.Close()
	for done := false; !done; {
		var changes []byte
		changes, done = sn.Next(nil, 10000)
		must(t, loaded.Apply(changes))
	}
	requireHolds(t, "snapshot", loaded, want)
}

func TestLargestKeysAndValues(t *testing.T) {
	a := newTestArena(t)
	s, replica := newTestStore(t, a, 1), newTestStore(t, a, 2)
	key, value := bytes.Repeat([]byte("k"), MaxKeyBytes), bytes.Repeat([]byte("v"), MaxValueBytes)
	tx := s.Begin(1, nil)
	tx.SetString(key, value, math.MaxInt64)
	ed, err := tx.Edit(nil, record.Hash)
	must(t, err)
	ed.Set(value, value)
	ed.Done()
	if err := tx.Put(key, record.String, append(value, 0), 0); !errors.Is(err, record.ErrMalformed) {
		t.Errorf("a value past the limit gave %v", err)
	}
	changes, _ := tx.Changes()
	must(t, replica.Apply(changes))
	requireHolds(t, "replica", replica, model{
		string(key): {typ: record.String, text: string(value), deadline: math.MaxInt64},
		"":          {typ: record.Hash, members: map[string]string{string(value): string(value)}},
	})
}

func TestAbortClosesAnOpenEditor(t *testing.T) {
	c := newCollections(t, 500)
	want := readStore(t, c.stores[hashKey])
	tx, key := c.begin(hashKey)
	ed, err := tx.Edit(key, record.Hash)
	must(t, err)
	ed.Set(key, key)
	tx.Abort()
	requireHolds(t, "after abort", c.stores[hashKey], want)
}

func TestStringsAllocateNothing(t *testing.T) {
	a := newTestArena(t)
	d, replica := newDriver(t, a, 1).fill(100), newTestStore(t, a, 2)
	allocs := testing.AllocsPerRun(100, func() {
		d.set(7, benchNow+sessionTTL)
		must(t, replica.Apply(d.buf))
		tx, key := d.begin(7)
		tx.Get(key)
	})
	if allocs != 0 {
		t.Errorf("SET, Apply and GET made %v allocations", allocs)
	}
}

func TestSameSeedGivesSameSnapshotWhateverElseUsesTheArena(t *testing.T) {
	a := newTestArena(t)
	var dumps [4][]byte
	var wg sync.WaitGroup
	for i := range dumps {
		d := newDriver(t, a, 1)
		wg.Go(func() { dumps[i] = dump(d.fill(5000).stores[0]); d.stores[0].Close() })
	}
	wg.Wait()
	if len(slices.CompactFunc(dumps[:], bytes.Equal)) != 1 {
		t.Error("the snapshots differ")
	}
}

// FuzzApply checks that whatever Apply accepts leaves a sound store, which a snapshot can rebuild.
func FuzzApply(f *testing.F) {
	var base []byte
	for _, n := range []int{3, 200} {
		for typ := record.String; typ <= record.List; typ++ {
			c := record.Change{Op: record.Put, Type: typ, Key: []byte{byte(n), byte(typ)}, Deadline: int64(n)}
			for i := range n {
				it := Item{Name: []byte{byte(i)}}
				if typ != record.Set {
					it.Value = []byte(scoreValue(float64(i / 2)))
				}
				c.Value = it.appendTo(c.Value, typ)
			}
			base = c.Append(base)
			f.Add(c.Append(nil))
			c.Op, c.Value = record.Patch, record.AppendMember(nil, record.Member{Name: []byte{1}, Removed: true})
			if typ == record.List {
				c.Value = record.AppendElement(record.AppendSplice(nil, 1, uint64(n-2)), c.Key)
			}
			for ; c.Op <= record.Clear; c.Op++ {
				f.Add(c.Append(nil))
			}
		}
	}
	f.Fuzz(func(t *testing.T, changes []byte) {
		a := newTestArena(t)
		s, loaded := newTestStore(t, a, 1), newTestStore(t, a, 2)
		must(t, s.Apply(base))
		before := readStore(t, s)
		err := s.Apply(changes)
		if rest, _ := new(record.Change).Cut(changes); err != nil && len(rest) == 0 {
			requireHolds(t, "after a refused change", s, before)
		}
		must(t, loaded.Apply(dump(s)))
		requireHolds(t, "snapshot", loaded, readStore(t, s))
	})
}
