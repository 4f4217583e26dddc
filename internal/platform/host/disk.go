package host

import (
	"io"
	"unsafe"
)

// BlockBytes is the unit of direct writes. A crash tears a write only between blocks.
const BlockBytes = 4096

// Mode says how a file is opened.
type Mode uint8

// The modes.
const (
	// ReadOnly opens an existing file, or fails with fs.ErrNotExist.
	ReadOnly Mode = iota
	// Buffered opens a file for reading and writing, and creates it if need be.
	Buffered
	// Direct is Buffered without the page cache. Offsets, lengths and memory
	// must be multiples of BlockBytes.
	Direct
	// Uncached is ReadOnly for a reader that checks the disk: it reads what
	// the disk holds, and leaves nothing in the page cache.
	Uncached
	// Once is ReadOnly for one thread that will not come back to what it has read, as when a node loads.
	// It reads past the page cache, whose memory costs more to fill than the keys do to load.
	Once
)

// Reading reports whether the mode only reads a file that exists.
func (m Mode) Reading() bool { return m == ReadOnly || m == Uncached || m == Once }

// Disk is one flat folder. A full disk or a spent quota fails calls with syscall.ENOSPC,
// and a read of bytes that the disk has lost fails with syscall.EIO.
type Disk interface {
	Open(name string, mode Mode) (File, error)
	// Rename replaces any file named to. Those who have that file open keep reading it.
	Rename(from, to string) error
	Remove(name string) error
	// List returns the files' names in order.
	List() ([]string, error)
	// Sync makes earlier creations, renames and removals survive a power cut.
	Sync() error
	// Space returns the free and total bytes of the file system.
	Space() (free, total int64, err error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	Size() (int64, error)
	// ReadCached reads as much as needs no wait for the disk, which may be nothing.
	ReadCached(p []byte, offset int64) int
	// Prefetch starts to read a range into the page cache, and does not wait. It is only a hint.
	Prefetch(offset int64, bytes int)
	// Allocate grows the file to size with zeros and reserves the space.
	// A file system that copies on write can still be too full to overwrite it.
	Allocate(size int64) error
	// Sync makes earlier writes, and the size, survive a power cut.
	Sync() error
	Close() error
}

// AlignedBuffer returns an empty buffer fit for direct writes, with room for at least n bytes.
func AlignedBuffer(n int) []byte {
	n = RoundUp(n)
	b := make([]byte, n+BlockBytes)
	skip := int(-uintptr(unsafe.Pointer(unsafe.SliceData(b))) % BlockBytes)
	return b[skip : skip : skip+n]
}

// RoundUp rounds n up to whole blocks.
func RoundUp(n int) int { return (n + BlockBytes - 1) &^ (BlockBytes - 1) }
