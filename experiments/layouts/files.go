package main

import (
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// files is layout A: a file per partition, appended to through the page cache.
type files struct {
	files   []*os.File
	pending [][]byte
	buf     []byte
}

func newFiles(dir string, partitions int) *files {
	l := &files{pending: make([][]byte, partitions), buf: make([]byte, pieceBytes)}
	for p := range partitions {
		l.files = append(l.files, create(numbered(dir, p), 0, 0))
	}
	l.syncAll()
	syncDir(dir)
	return l
}

func (l *files) add(records []byte, _ int64) {
	for r := range slices.Chunk(records, recordBytes) {
		p := partitionOf(r)
		if l.pending[p] = append(l.pending[p], r...); len(l.pending[p]) == pieceBytes {
			l.write(p)
		}
	}
}

func (l *files) write(p int) {
	must(l.files[p].Write(l.pending[p]))
	l.pending[p] = l.pending[p][:0]
}

func (l *files) checkpoint() func() {
	for p := range l.files {
		l.write(p)
	}
	return l.syncAll
}

// syncAll syncs 16 files at a time, so that they can share device flushes.
func (l *files) syncAll() {
	var wg sync.WaitGroup
	for group := range slices.Chunk(l.files, (len(l.files)+15)/16) {
		wg.Go(func() {
			for _, f := range group {
				datasync(f)
			}
		})
	}
	wg.Wait()
}

func (l *files) settle() {}

// indexBytes is what a real one needs to seek: 16 bytes a piece. Records here
// have one size, so the prototype keeps none.
func (l *files) indexBytes() (n int) {
	for _, f := range l.files {
		n += 16 * (1 + int(must(f.Stat()).Size())/pieceBytes)
	}
	return n
}

func (l *files) backfill(p int, yield func([]byte)) {
	for at := int64(0); ; at += pieceBytes {
		n, err := l.files[p].ReadAt(l.buf, at)
		yield(l.buf[:n])
		if err == io.EOF {
			return
		}
		check(err)
	}
}

func (l *files) trim(counts []uint64) {
	for p, f := range l.files {
		if n := int64(counts[p]) * recordBytes &^ (blockBytes - 1); n > 0 {
			check(unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, n))
		}
	}
	l.syncAll()
}
