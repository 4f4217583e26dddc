package follow

import (
	"context"
	"os"

	"golang.org/x/sys/unix"
)

const atomicPipeBytes = 512 // PIPE_BUF

// pipeUnread relies on a pipe's size being what waits in it, at either end.
func pipeUnread(fd int) (int, error) {
	var stat unix.Stat_t
	err := unix.Fstat(fd, &stat)
	return int(stat.Size), err
}

func socketUnread(fd int) (int, error) {
	return unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NWRITE)
}

// growPipe returns the capacity that a pipe starts with, as there is no way to ask for more.
func growPipe(int) (int, error) { return 16 << 10, nil }

// lockByName fails, as there are no abstract sockets.
func lockByName(context.Context, *os.File) *os.File { return nil }
