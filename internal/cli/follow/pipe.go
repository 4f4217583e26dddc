package follow

import (
	"bytes"
	"context"
	"os"
	"time"
)

// A pipe may outlive this process, as in `while :; do baton follow; done | sink`. A write that has
// to wait for room can be cut anywhere by the end of the process, and nothing can take it back. So
// each write is either so short that the kernel makes it atomic, or begins only once it fits.
type pipe struct{ file *os.File }

func (p pipe) untaken() (int, error) { return unread(p.file, pipeUnread) }

func (p pipe) writeSome(ctx context.Context, lines []byte) (int, error) {
	n := bytes.LastIndexByte(lines[:min(len(lines), atomicPipeBytes)], '\n') + 1
	if n == 0 {
		n = bytes.IndexByte(lines, '\n') + 1
		if err := p.awaitRoom(ctx, n); err != nil {
			return 0, err
		}
	}
	return p.file.Write(lines[:n])
}

// awaitRoom waits until n bytes fit or, if they never will, until the pipe is empty.
func (p pipe) awaitRoom(ctx context.Context, n int) error {
	var capacity int
	if err := control(p.file, func(fd int) (err error) { capacity, err = growPipe(fd); return err }); err != nil {
		return err
	}
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		// A pipe is a ring of pages, which may be only half full, and the first of which is partly read.
		if waiting, err := p.untaken(); err != nil || waiting == 0 || 2*(waiting+n+2*os.Getpagesize()) <= capacity {
			return err
		}
	}
	return ctx.Err()
}
