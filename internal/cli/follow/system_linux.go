package follow

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const atomicPipeBytes = 4096 // PIPE_BUF

func pipeUnread(fd int) (int, error)   { return count(fd, unix.TIOCINQ) }
func socketUnread(fd int) (int, error) { return count(fd, unix.SIOCOUTQ) }

func count(fd int, request uint) (int, error) {
	n, err := unix.IoctlGetUint32(fd, request)
	return int(n), err
}

// growPipe asks for the most that Linux allows by default, and returns the pipe's capacity.
func growPipe(fd int) (int, error) {
	const most = 1 << 20
	capacity, err := unix.FcntlInt(uintptr(fd), unix.F_GETPIPE_SZ, 0)
	if err == nil && capacity < most {
		if grown, refused := unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, most); refused == nil {
			capacity = grown
		}
	}
	return capacity, err
}

// lockByName waits until it can bind an abstract socket that is named after a pipe. It returns that socket, or nil.
func lockByName(ctx context.Context, pipe *os.File) *os.File {
	var stat unix.Stat_t
	if control(pipe, func(fd int) error { return unix.Fstat(fd, &stat) }) != nil {
		return nil
	}
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	for name := (&unix.SockaddrUnix{Name: fmt.Sprint("@baton-pipe-", stat.Dev, "-", stat.Ino)}); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if err := unix.Bind(fd, name); err == nil {
			return os.NewFile(uintptr(fd), name.Name)
		} else if !errors.Is(err, unix.EADDRINUSE) {
			break
		}
	}
	unix.Close(fd)
	return nil
}
