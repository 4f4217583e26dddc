package main

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// lsm is layout C: Pebble keyed by (partition, index), with no log of its own.
type lsm struct{ db *pebble.DB }

func newPebble(dir string) lsm {
	o := &pebble.Options{
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatNewest,
		MemTableSize:                80 << 20, // a checkpoint fits one
		MemTableStopWritesThreshold: 2 * maxUnsaved,
		L0StopWritesThreshold:       1000,
		LBaseMaxBytes:               512 << 20,
		CacheSize:                   512 << 20, // memtables are charged to it
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
	}
	o.TargetFileSizes[0] = 16 << 20
	for i := range o.Levels {
		o.Levels[i].BlockSize = 32 << 10
		o.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	return lsm{must(pebble.Open(dir, o))}
}

func key(partition int, index uint64) []byte {
	return be.AppendUint64(be.AppendUint32(nil, uint32(partition)), index)
}

func (l lsm) add(records []byte, _ int64) {
	b := l.db.NewBatch()
	for r := range slices.Chunk(records, recordBytes) {
		check(b.Set(r[4:16], r, nil))
	}
	check(b.Commit(pebble.NoSync))
	check(b.Close())
}

func (l lsm) checkpoint() func() {
	flushed := must(l.db.AsyncFlush())
	return func() { <-flushed }
}

func (l lsm) settle() {
	for idle := 0; idle < 3; idle++ {
		time.Sleep(5 * time.Millisecond)
		if l.db.Metrics().Compact.NumInProgress > 0 {
			idle = -1
		}
	}
}

// indexBytes is the tables' index blocks, which Pebble pages through its cache.
func (l lsm) indexBytes() (n int) {
	for _, level := range must(l.db.SSTables(pebble.WithProperties())) {
		for _, t := range level {
			n += int(t.Properties.IndexSize)
		}
	}
	return n
}

func (l lsm) backfill(p int, yield func([]byte)) {
	it := must(l.db.NewIter(&pebble.IterOptions{LowerBound: key(p, 0), UpperBound: key(p+1, 0)}))
	for it.First(); it.Valid(); it.Next() {
		yield(must(it.ValueAndErr()))
	}
	check(it.Close())
}

// trim leaves it to Pebble when to give the space back.
func (l lsm) trim(counts []uint64) {
	b := l.db.NewBatch()
	for p, n := range counts {
		check(b.DeleteRange(key(p, 0), key(p, n), nil))
	}
	check(b.Commit(pebble.NoSync))
	check(l.db.Flush())
	l.settle()
}
