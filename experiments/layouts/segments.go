package main

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// segments is layout D: one immutable file per checkpoint.
//
//	| partition 0's pieces | partition 1's pieces | … | index | padding |
type segments struct {
	dir     string
	pending [][]byte
	spare   chan [][]byte
	pieces  [][]piece // by partition
	files   []*os.File
	out     []byte
	buf     []byte
}

type piece struct {
	First                                 uint64
	Partition, Segment, Offset, Size, CRC uint32
}

func newSegments(dir string, partitions int) *segments {
	l := &segments{
		dir: dir, pending: make([][]byte, partitions), spare: make(chan [][]byte, maxUnsaved+1),
		pieces: make([][]piece, partitions), out: aligned(2 << 20), buf: make([]byte, pieceBytes),
	}
	return l
}

func (l *segments) add(records []byte, _ int64) {
	for r := range slices.Chunk(records, recordBytes) {
		p := partitionOf(r)
		l.pending[p] = append(l.pending[p], r...)
	}
}

func (l *segments) checkpoint() func() {
	full := l.pending
	select {
	case l.pending = <-l.spare:
	default:
		l.pending = make([][]byte, len(full))
	}
	return func() {
		l.write(full)
		l.spare <- full
	}
}

// write empties records into a new segment, 1 MiB at a time.
func (l *segments) write(records [][]byte) {
	const writeBytes = 1 << 20
	path := numbered(l.dir, len(l.files))
	f := create(path, unix.O_DIRECT, checkpointRecords*recordBytes)
	out, offset := l.out[:0], 0
	var index []piece
	for p := range records {
		for data := range slices.Chunk(records[p], pieceBytes) {
			e := piece{be.Uint64(data[8:]), uint32(p), uint32(len(l.files)), uint32(offset), uint32(len(data)), crc32.Checksum(data, castagnoli)}
			index, l.pieces[p] = append(index, e), append(l.pieces[p], e)
			offset += len(data)
			if out = append(out, data...); len(out) >= writeBytes {
				must(f.Write(out[:writeBytes]))
				out = out[:copy(out, out[writeBytes:])]
			}
		}
		records[p] = records[p][:0]
	}
	out = must(binary.Append(out, be, index))
	must(f.Write(out[:padded(len(out))]))
	datasync(f)
	check(f.Close())
	syncDir(l.dir)
	l.files = append(l.files, openRandom(path))
}

func (l *segments) settle() {}

func (l *segments) indexBytes() (n int) {
	for _, pieces := range l.pieces {
		n += 24 + 32*cap(pieces)
	}
	return n
}

func (l *segments) backfill(p int, yield func([]byte)) {
	for _, e := range l.pieces[p] {
		data := l.buf[:must(l.files[e.Segment].ReadAt(l.buf[:e.Size], int64(e.Offset)))]
		if crc32.Checksum(data, castagnoli) != e.CRC {
			panic("damaged piece")
		}
		yield(data)
	}
}

func (l *segments) trim([]uint64) {
	check(l.files[0].Close())
	check(os.Remove(numbered(l.dir, 0)))
	syncDir(l.dir)
}
