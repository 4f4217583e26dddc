package system

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/sealing"
)

// Descriptor is an open socket that no poller watches, such as one on its way to or from another process.
type Descriptor int

// Duplicate returns a second descriptor of a socket.
func Duplicate(c syscall.Conn) (d Descriptor, err error) {
	err = withDescriptor(c, func(fd int) (err error) {
		d, err = Descriptor(fd).Duplicate()
		return err
	})
	return d, err
}

// Duplicate returns a second descriptor of the socket.
func (d Descriptor) Duplicate() (Descriptor, error) {
	fd, err := unix.FcntlInt(uintptr(d), unix.F_DUPFD_CLOEXEC, 0)
	return Descriptor(fd), err
}

// Detachable reports whether all of a connection's state is the kernel's, which it is not with TLS.
func Detachable(s host.Socket) bool {
	_, plain := s.(*socket)
	return plain
}

// DescriptorOf returns that of a connection which is Detachable or has a StreamOf. The connection keeps it.
func DescriptorOf(s host.Socket) Descriptor {
	if sealed, is := s.(*sealedSocket); is {
		s = sealed.socket
	}
	return Descriptor(s.(*socket).fd)
}

// Detach takes a Detachable connection from its poller, on that poller's thread. The socket then counts as closed.
func Detach(from host.Socket) Descriptor {
	s := from.(*socket)
	s.closing.Lock()
	defer s.closing.Unlock()
	fd := s.fd
	_ = s.poller.queue.unwatch(fd) // it fails only for a descriptor that is not watched
	s.poller.sockets[fd], s.fd = nil, -1
	return Descriptor(fd)
}

// Conn returns the TCP connection, under a descriptor of its own. If it is given a stream, that takes effect once it is attached.
func (d Descriptor) Conn(sealed *sealing.Stream) (host.Conn, error) {
	tcp, err := open(d, net.FileConn)
	if err != nil {
		return nil, err
	}
	c := newConn(tcp)
	if c.sealed = sealed; tcp.RemoteAddr() == nil {
		c.Close()
		return nil, syscall.ECONNRESET
	}
	_ = c.tcp.SetKeepAliveConfig(keepAlive) // in place of package net's; whoever reads next meets any error again
	return c, nil
}

// UnixConn returns the Unix socket, under a descriptor of its own.
func (d Descriptor) UnixConn() (*net.UnixConn, error) {
	conn, err := open(d, net.FileConn)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UnixConn), nil
}

// AwaitInput returns once a read would not wait, and takes nothing from the socket.
func AwaitInput(c syscall.Conn) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Read(func(fd uintptr) bool { // that read meets any error again
			_, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
			return !errors.Is(err, unix.EAGAIN)
		})
	}
}

// Listener returns the listening socket, under a descriptor of its own.
func (d Descriptor) Listener() (net.Listener, error) { return open(d, net.FileListener) }

func open[T any](d Descriptor, as func(*os.File) (T, error)) (opened T, err error) {
	if d, err = d.Duplicate(); err != nil {
		return opened, err
	}
	f := os.NewFile(uintptr(d), "socket")
	defer f.Close()
	return as(f)
}

// Close leaves the socket open if it has another descriptor, in any process.
func (d Descriptor) Close() { _ = unix.Close(int(d)) }
