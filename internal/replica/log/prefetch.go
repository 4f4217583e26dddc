package log

import (
	"unsafe"

	"example.com/baton/internal/platform/prefetch"
)

// BusyBytes is how much of a Log a read or a write needs, with as many marks as it usually has.
const BusyBytes = int(unsafe.Offsetof(Log{}.Room) + 3*unsafe.Sizeof(Mark{}))

// PrefetchChunk asks for the memory of the last chunk's fields.
func (l *Log) PrefetchChunk() {
	if n := len(l.chunks); n > 0 {
		prefetch.Write(&l.chunks[n-1], int(unsafe.Sizeof(chunk{})))
	}
}

// PrefetchRoom asks for the memory that so many more bytes of records will take.
func (l *Log) PrefetchRoom(bytes int) {
	const mostBytes = 512 // the processor finds its own way through more
	if n := len(l.chunks); n > 0 {
		prefetch.WriteAt(prefetch.End(l.chunks[n-1].data), min(bytes, mostBytes))
		prefetch.WriteAt(prefetch.End(l.chunks[n-1].ends), 1)
	}
}
