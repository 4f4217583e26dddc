package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/storage/record"
)

const (
	million    = 1 << 20
	benchNow   = 1_800_000_000_000
	sessionTTL = 3_600_000
)

var sessionValue = make([]byte, 256)

// numbered writes i into the end of key.
func numbered(key []byte, i int) []byte {
	for k := range 8 {
		key[len(key)-1-k] = "0123456789abcdef"[i>>(4*k)&15]
	}
	return key
}

// driver runs each write as a partition does: its own Tx, released a little later.
type driver struct {
	stores []*Store
	key    []byte
	buf    []byte
	index  record.Index
}

func newDriver(t testing.TB, a *Arena, stores int) *driver {
	d := &driver{key: []byte("session:0000000000000000")}
	for i := range stores {
		d.stores = append(d.stores, newTestStore(t, a, uint64(i)))
	}
	return d
}

func (d *driver) begin(i int) (*Tx, []byte) {
	return d.stores[i&(len(d.stores)-1)].Begin(benchNow, d.buf[:0]), numbered(d.key, i)
}

func (d *driver) commit(tx *Tx) {
	d.buf, _ = tx.Changes()
	d.index++
	tx.Commit(d.index)
	tx.store.Release(d.index - 1)
}

func (d *driver) set(i int, deadline int64) {
	tx, key := d.begin(i)
	tx.SetString(key, sessionValue, deadline)
	d.commit(tx)
}

func (d *driver) fill(n int) *driver {
	for i := range n {
		d.set(i, benchNow+sessionTTL)
	}
	for _, s := range d.stores {
		s.Release(d.index)
	}
	return d
}

func (d *driver) edit(i int, t record.Type, change func(*Editor)) {
	tx, key := d.begin(i)
	ed, _ := tx.Edit(key, t)
	change(ed)
	ed.Done()
	d.commit(tx)
}

func each(b *testing.B, name string, op func(i int)) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			op(rand.IntN(million))
		}
	})
}

func BenchmarkStrings(b *testing.B) {
	for _, stores := range []int{1, 1024} {
		b.Run(fmt.Sprint("stores=", stores), func(b *testing.B) {
			d, deadline := newDriver(b, newTestArena(b), stores).fill(million), int64(benchNow+sessionTTL)
			each(b, "GET", func(i int) {
				tx, key := d.begin(i)
				d.buf = append(d.buf[:0], tx.Get(key).Bytes()...)
			})
			each(b, "SETEX", func(i int) { deadline++; d.set(i, deadline) })
			each(b, "EXPIRE", func(i int) {
				tx, key := d.begin(i)
				deadline++
				tx.SetDeadline(key, deadline)
				d.commit(tx)
			})
			each(b, "HoldAndExpire", func(i int) {
				d.set(million+i, benchNow)
				tx, _ := d.begin(i)
				for more := true; more; {
					more = tx.ExpireDue(100)
				}
				d.commit(tx)
			})
		})
	}
}

func BenchmarkSetParallel(b *testing.B) {
	a := newTestArena(b)
	b.RunParallel(func(pb *testing.PB) {
		for d := newDriver(b, a, 32); pb.Next(); {
			d.set(rand.IntN(32<<10), benchNow+sessionTTL)
		}
	})
}

func dump(s *Store) (changes []byte) {
	sn := s.Snapshot()
	defer sn.Close()
	for done := false; !done; {
		changes, done = sn.Next(changes, 1<<20)
	}
	return changes
}

func BenchmarkSnapshot(b *testing.B) {
	s := newDriver(b, newTestArena(b), 1).fill(million).stores[0]
	var buf []byte
	for b.Loop() {
		sn := s.Snapshot()
		for done := false; !done; {
			buf, done = sn.Next(buf[:0], 256<<10)
		}
		sn.Close()
	}
	b.ReportMetric(float64(b.N)*million/b.Elapsed().Seconds(), "keys/s")
}

// BenchmarkLoad applies snapshots of a million keys in all. Only a store with the
// writer's seed gets them in the order of its own table.
func BenchmarkLoad(b *testing.B) {
	for _, c := range []struct{ stores, otherSeed int }{{1024, 1}, {64, 1}, {64, 0}, {1, 1}, {1, 0}} {
		b.Run(fmt.Sprintf("%+v", c), func(b *testing.B) {
			var snapshots [][]byte
			for _, s := range newDriver(b, newTestArena(b), c.stores).fill(million).stores {
				snapshots = append(snapshots, dump(s))
			}
			var loads pauses
			for b.Loop() {
				a := NewArena()
				loads.time(func() {
					for i, changes := range snapshots {
						must(b, New(a, uint64(i+c.otherSeed)).Apply(changes))
					}
				})
				a.Close()
			}
			b.ReportMetric(float64(b.N)*million/b.Elapsed().Seconds(), "keys/s")
			// A virtual machine may pay its host for each page that it has not touched lately.
			b.ReportMetric(million/slices.Min(loads).Seconds(), "best-keys/s")
		})
	}
}

func BenchmarkSmallHashes(b *testing.B) {
	const carts, fields = 1 << 17, 10
	d, name, value := newDriver(b, newTestArena(b), 1024), []byte("item:00000000"), make([]byte, 16)
	set := func(cart, field int) {
		d.edit(cart, record.Hash, func(ed *Editor) { ed.Set(numbered(name, field), numbered(value, int(d.index))) })
	}
	for i := range carts * fields {
		set(i/fields, i%fields)
	}
	each(b, "HSET", func(i int) { set(i%carts, rand.IntN(fields)) })
	each(b, "HGETALL", func(i int) {
		tx, key := d.begin(i % carts)
		d.buf = d.buf[:0]
		for it := range tx.Get(key).All() {
			d.buf = append(append(d.buf, it.Name...), it.Value...)
		}
	})
}

// collections holds a hash, a sorted set and a list, each in a store of its own.
type collections struct {
	*driver
	name, value []byte
}

const hashKey, zsetKey, listKey = 0, 1, 2

func newCollections(t testing.TB, n int) *collections {
	c := &collections{newDriver(t, newTestArena(t), 4), []byte("member:00000000"), make([]byte, 16)}
	for i := range n {
		c.hset(i)
		c.zadd(i)
		c.splice(i, 0, numbered(c.name, i))
	}
	return c
}

func (c *collections) hset(i int) {
	c.edit(hashKey, record.Hash, func(ed *Editor) { ed.Set(numbered(c.name, i), numbered(c.value, int(c.index))) })
}

func (c *collections) zadd(i int) {
	c.edit(zsetKey, record.SortedSet, func(ed *Editor) { ed.SetScore(numbered(c.name, i), float64(uint32(c.index)*2654435761)) })
}

func (c *collections) splice(start, count int, insert ...[]byte) {
	tx, key := c.begin(listKey)
	if err := tx.Splice(key, start, count, insert...); err != nil {
		panic(err)
	}
	c.commit(tx)
}

func (c *collections) get(i int) Value {
	tx, key := c.begin(i)
	return tx.Get(key)
}

func BenchmarkMillionMembers(b *testing.B) {
	c := newCollections(b, million)
	for i, name := range []string{"hash", "zset", "list"} {
		b.Logf("%s: %d bytes a member", name, c.stores[i].Bytes()/million)
	}
	read := func(key, from int) {
		c.buf = c.buf[:0]
		for it := range c.get(key).Range(from, from+100) {
			c.buf = append(c.buf, it.Name...)
		}
	}
	each(b, "HGET", func(i int) { c.get(hashKey).Get(numbered(c.name, i)) })
	each(b, "HSET", c.hset)
	each(b, "ZADD", c.zadd)
	each(b, "ZRANK", func(i int) { c.get(zsetKey).Rank(numbered(c.name, i)) })
	each(b, "ZRANGE100", func(i int) { read(zsetKey, i) })
	each(b, "LRANGE100", func(i int) { read(listKey, i) })
	each(b, "RPUSH+LPOP", func(int) { c.splice(million, 0, c.name); c.splice(0, 1) })
}

// pauses collects how long each call of one kind took.
type pauses []time.Duration

func (p *pauses) time(call func()) {
	start := time.Now()
	call()
	*p = append(*p, time.Since(start))
}

func (p pauses) report(b *testing.B, name string) {
	slices.Sort(p)
	b.Logf("%-22s %8d calls, median %-9v p99.9 %-9v longest %v", name, len(p), p[len(p)/2], p[len(p)*999/1000], p[len(p)-1])
}

// BenchmarkPauses times the single calls that work on a million keys or members. Run it with -v.
func BenchmarkPauses(b *testing.B) {
	for b.Loop() {
		var grow, expire, next, write, remove, reclaim, compact pauses
		d := newDriver(b, newTestArena(b), 1)
		for i := range million {
			grow.time(func() { d.set(i, benchNow) })
		}
		for more := true; more; {
			tx, _ := d.begin(0)
			expire.time(func() { more = tx.ExpireDue(256); d.commit(tx) })
		}
		d.fill(million)
		c := newCollections(b, million)
		writes := []func(int){c.hset, c.zadd, func(i int) { c.splice(i, 1, c.name) }, func(i int) { d.set(i, 0) }}
		for i, s := range append(c.stores[:3:3], d.stores...) {
			sn, buf := s.Snapshot(), make([]byte, 1<<20)
			for done := false; !done; {
				next.time(func() { buf, done = sn.Next(buf[:0], 256<<10) })
				for range 100 {
					write.time(func() { writes[i](rand.IntN(million)) })
				}
			}
			remove.time(sn.Close)
			remove.time(func() {
				tx := s.Begin(benchNow, nil)
				tx.Clear()
				tx.Commit(uncommitted - 1)
				s.Release(uncommitted - 1)
			})
			for more := true; more; {
				reclaim.time(func() { more = s.Reclaim() })
			}
		}
		compactSparse(b, &compact)
		compact.report(b, "Compact")
		grow.report(b, "SET of a new key")
		expire.report(b, "ExpireDue(256)")
		next.report(b, "Snapshot.Next")
		write.report(b, "write during snapshot")
		remove.report(b, "Close or Clear")
		reclaim.report(b, "Reclaim")
	}
}

// compactSparse times a pass over what is left of a million keys once half have been deleted.
func compactSparse(b *testing.B, steps *pauses) {
	a := newTestArena(b)
	d := newDriver(b, a, 1).fill(million)
	for i := range million {
		if tx, key := d.begin(i); rand.IntN(2) == 0 {
			tx.Delete(key)
			d.commit(tx)
		}
	}
	a.BeginCompaction()
	defer a.EndCompaction()
	for more := true; more; {
		steps.time(func() { more = d.stores[0].Compact() })
	}
}
