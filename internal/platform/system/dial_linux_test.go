package system

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel would not repeat the SYN within the dial's time.
func TestADialOutlivesALostSYN(t *testing.T) {
	var plain net.ListenConfig
	plain.SetMultipathTCP(false) // which takes no filter
	l, err := plain.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	port, err := l.(*net.TCPListener).File()
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	fd, dropAll := int(port.Fd()), unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	if err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll}); err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(50*time.Millisecond, func() { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) }).Stop()
	c, err := new(Host).Dial(l.Addr().String(), synRetry*9/10)
	if err != nil {
		t.Fatal(err)
	}
	_ = c.Close()
}
