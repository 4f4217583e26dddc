package system

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// arrivals counts a listener's connections that their clients take for open, and that the program has yet to deal with.
// Go's Accept takes one from the kernel some time before it returns. So that is called only once there is one, which is counted first.
type arrivals struct {
	tcp     *net.TCPListener
	file    *os.File // the same socket, since a listener cannot be waited on
	raw     syscall.RawConn
	taken   atomic.Int32
	failing atomic.Bool // so the kernel's are not on their way
}

// newArrivals returns nil if there is no descriptor to spare.
func newArrivals(tcp *net.TCPListener) *arrivals {
	file, err := tcp.File()
	if err != nil {
		return nil
	}
	raw, _ := file.SyscallConn() // which fails only for no file
	return &arrivals{tcp: tcp, file: file, raw: raw}
}

func (a *arrivals) accept() (net.Conn, error) {
	for {
		if a.raw.Read(func(fd uintptr) bool { return unaccepted(int(fd)) > 0 }) != nil {
			return nil, net.ErrClosed
		}
		a.taken.Add(1)
		_ = a.tcp.SetDeadline(time.Now().Add(acceptPause)) // another process may share the port
		conn, err := a.tcp.Accept()
		if err != nil {
			a.taken.Add(-1)
		}
		if !os.IsTimeout(err) {
			a.failing.Store(err != nil)
			return conn, err
		}
	}
}

// count asks the kernel first, so a connection may be counted twice, but is never missed.
func (a *arrivals) count() (n int) {
	if !a.failing.Load() {
		_ = a.raw.Control(func(fd uintptr) { n = unaccepted(int(fd)) })
	}
	return n + int(a.taken.Load())
}

// unaccepted is at least how many connections a listening socket has ready, and 0 if it is known to have none.
func unaccepted(fd int) int {
	ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	if errors.Is(err, unix.EINTR) {
		return unaccepted(fd)
	} else if ready == 0 && err == nil {
		return 0
	}
	return max(1, backlog(fd))
}
