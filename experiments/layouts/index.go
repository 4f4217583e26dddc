package main

import (
	"os"
	"slices"
)

// index is layout B: the journal is kept, and memory says where each record is.
type index struct {
	dir  string
	open [][]uint32 // by partition: offsets in the current journal file
	runs []run
	done []indexedFile
	buf  []byte
}

// A run is one commit's records, without its padding.
type run struct{ from, to int64 }

type indexedFile struct {
	offsets [][]uint32
	runs    []run
}

func newIndex(dir string, partitions int) *index {
	return &index{dir: dir, open: make([][]uint32, partitions), buf: make([]byte, 1<<20)}
}

func (l *index) add(records []byte, offset int64) {
	l.runs = append(l.runs, run{offset, offset + int64(len(records))})
	for r := range slices.Chunk(records, recordBytes) {
		p := partitionOf(r)
		l.open[p] = append(l.open[p], uint32(offset))
		offset += recordBytes
	}
}

func (l *index) checkpoint() func() {
	file := indexedFile{runs: l.runs}
	for p, offsets := range l.open {
		file.offsets = append(file.offsets, slices.Clone(offsets))
		l.open[p] = offsets[:0]
	}
	l.done, l.runs = append(l.done, file), nil
	return func() {}
}

func (l *index) settle() {}

func (l *index) indexBytes() (n int) {
	for _, file := range l.done {
		for _, offsets := range file.offsets {
			n += 24 + 4*cap(offsets)
		}
	}
	return n
}

// backfill joins near records into one read: a short gap costs less than a request.
func (l *index) backfill(p int, yield func([]byte)) {
	const maxGap = 64 << 10
	for i, file := range l.done {
		f := openRandom(numbered(l.dir, i))
		for o := file.offsets[p]; len(o) > 0; {
			n := 1
			for n < len(o) && o[n]-o[n-1] <= maxGap && int(o[n]-o[0])+recordBytes <= len(l.buf) {
				n++
			}
			must(f.ReadAt(l.buf[:o[n-1]-o[0]+recordBytes], int64(o[0])))
			for _, at := range o[:n] {
				yield(l.buf[at-o[0]:][:recordBytes])
			}
			o = o[n:]
		}
		check(f.Close())
	}
}

// scan is this layout's best case: one pass for a reader of every partition.
func (l *index) scan(yield func([]byte)) {
	for i, file := range l.done {
		f := must(os.Open(numbered(l.dir, i)))
		for _, r := range file.runs {
			yield(l.buf[:must(f.ReadAt(l.buf[:r.to-r.from], r.from))])
		}
		check(f.Close())
	}
}

func (l *index) trim([]uint64) {
	check(os.Remove(numbered(l.dir, 0)))
	syncDir(l.dir)
}
