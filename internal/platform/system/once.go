package system

import (
	"io"
	"sync"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/platform/host"
)

const windowBytes = 1 << 20

var windows = sync.Pool{New: func() any { return (*[windowBytes]byte)(host.AlignedBuffer(windowBytes)[:windowBytes]) }}

// onceFile is a file in the mode host.Once. Direct reads must be of whole blocks, and the kernel reads nothing ahead
// for them, so they go through a window. The first read takes only the blocks that it needs, since it may be the only
// one. Each later one fills the window.
type onceFile struct {
	*file
	buf    *[windowBytes]byte
	window []byte // the part of buf that holds the file from start on; nil before the first read
	start  int64
}

func (f *onceFile) ReadAt(p []byte, off int64) (n int, err error) {
	for n < len(p) {
		if !f.holds(off) {
			if err := f.move(off, len(p)-n); err != nil {
				return n, err
			}
		}
		copied := copy(p[n:], f.window[off-f.start:])
		n, off = n+copied, off+int64(copied)
	}
	return n, nil
}

func (f *onceFile) holds(off int64) bool { return f.start <= off && off-f.start < int64(len(f.window)) }

// move makes the window hold the byte at off, for a read of so many bytes.
func (f *onceFile) move(off int64, bytes int) error {
	skip, size, got := int(off%host.BlockBytes), windowBytes, 0
	if f.window == nil {
		size = min(size, host.RoundUp(skip+bytes))
	}
	f.start = off - int64(skip)
	err := f.call("read", func(fd int) (err error) {
		got, err = unix.Pread(fd, f.buf[:size], f.start)
		return err
	})
	if f.window = f.buf[:max(got, 0)]; err == nil && got <= skip {
		return io.EOF
	}
	return err
}

func (f *onceFile) Close() error {
	if f.buf != nil {
		windows.Put(f.buf)
		f.buf, f.window = nil, nil
	}
	return f.file.Close()
}
