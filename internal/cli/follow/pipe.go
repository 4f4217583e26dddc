package follow

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A pipe may outlive this process, as in `while :; do baton follow; done | sink`. A write that has
// to wait for room can be cut anywhere by the end of the process, and nothing can take it back. So
// each write is either so short that the kernel makes it atomic, or begins only once it fits.
//
// A line that never fits is written by a process of its own, which outlives this one. Every write holds a lock
// on the pipe, so the next run, and other processes of a name, wait for it.
type pipe struct {
	file *os.File
	log  *slog.Logger
}

func (p *pipe) untaken() (int, error) { return unread(p.file, pipeUnread) }

func (p *pipe) writeSome(ctx context.Context, lines []byte) (int, error) {
	twin, err := p.lockedTwin(ctx)
	if err != nil {
		twin = nil
	}
	name := lockByName(ctx, p.file) // other users can take only this, and other network namespaces share only the twin's
	defer twin.Close()
	defer name.Close()
	if ctx.Err() != nil {
		return 0, ctx.Err()
	}
	n := bytes.LastIndexByte(lines[:min(len(lines), atomicPipeBytes)], '\n') + 1
	if n == 0 {
		n = bytes.IndexByte(lines, '\n') + 1
		fits, err := p.awaitRoom(ctx, n)
		if err != nil {
			return 0, err
		}
		if !fits {
			return p.writeAside(lines[:n], twin, name)
		}
	}
	return p.file.Write(lines[:n])
}

// awaitRoom waits until n bytes fit or, if they never will, until the pipe is empty.
func (p *pipe) awaitRoom(ctx context.Context, n int) (fits bool, _ error) {
	var capacity int
	if err := control(p.file, func(fd int) (err error) { capacity, err = growPipe(fd); return err }); err != nil {
		return false, err
	}
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		// A pipe is a ring of pages, which may be only half full, and the first of which is partly read.
		if waiting, err := p.untaken(); err != nil || waiting == 0 || 2*(waiting+n+2*os.Getpagesize()) <= capacity {
			return n <= capacity, err
		}
	}
	return false, ctx.Err()
}

// lockedTwin opens the pipe again, since the runs share a lock on the file that they inherit, and waits for the lock.
func (p *pipe) lockedTwin(ctx context.Context) (twin *os.File, err error) {
	err = control(p.file, func(fd int) error {
		fd, err := unix.Open(fmt.Sprint("/proc/self/fd/", fd), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		err = unix.SetNonblock(fd, false)
		if twin = os.NewFile(uintptr(fd), p.file.Name()); err == nil {
			_, err = lock(ctx, twin, "the output", p.log)
		}
		if err != nil {
			twin.Close()
		}
		return err
	})
	return twin, err
}

// writeAside writes the line itself only if no process can be started for it.
func (p *pipe) writeAside(line []byte, twin, name *os.File) (int, error) {
	writer, err := startWriter(line, cmp.Or(twin, p.file), name)
	if err != nil {
		return p.file.Write(line)
	}
	if err := writer.Wait(); err != nil {
		return 0, fmt.Errorf("write a line of %d bytes: %w", len(line), err)
	}
	return len(line), nil
}
