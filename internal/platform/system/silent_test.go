package system

import (
	"crypto/tls"
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

func dialSilently(t *testing.T, l *Listener, n int) (silent []net.Conn) {
	for range n {
		c := must(net.Dial("tcp", l.Addr().String()))
		t.Cleanup(func() { c.Close() })
		silent = append(silent, c)
	}
	return silent
}

func TestSilentClientsHoldUpNobodyOnAPortThatTakesBothKinds(t *testing.T) {
	cfg := testTLS()
	l := must(Port{TLS: cfg, Plaintext: true}.listen("127.0.0.1:0", 2, time.Hour))
	defer l.Close()
	defer time.AfterFunc(patience, func() { l.Close() }).Stop()
	clients := dialSilently(t, l, 20)
	late := tls.Client(clients[0], &tls.Config{InsecureSkipVerify: true, Certificates: cfg.Certificates})
	for _, c := range []net.Conn{clients[19], tls.Client(clients[18], &tls.Config{InsecureSkipVerify: true, Certificates: cfg.Certificates}), late} {
		go func() { _, _ = c.Write([]byte("PING")) }()
		accepted, err := l.Accept()
		if err != nil {
			t.Fatal("a client that has spoken is not served")
		}
		got := make([]byte, 4)
		if must(io.ReadFull(accepted, got)); string(got) != "PING" {
			t.Errorf("read %q", got)
		}
		accepted.Close()
	}
}

func TestSilentClientsTakeNoneOfTheDescriptorsThatAreKept(t *testing.T) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	low := syscall.Rlimit{Cur: 256, Max: limit.Max} // all of which are
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &low); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit) }()
	l := must(Port{TLS: testTLS(), Plaintext: true}.listen("127.0.0.1:0", 2, time.Hour))
	defer l.Close()
	clients := dialSilently(t, l, 10)
	eventually(t, "the port to wait", l.stalled.Load)
	if n := l.entered.Load(); n > 3 {
		t.Errorf("it holds %d silent clients", n)
	}
	for _, c := range clients {
		must(c.Write([]byte("PING")))
		must(l.Accept()).Close()
	}
}
