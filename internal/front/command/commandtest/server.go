package commandtest

import (
	"net"
	"os/exec"
	"strconv"
	"testing"
	"time"
)

// StartValkey runs the valkey-server on PATH, empty and alone, until the test ends. It returns its address.
func StartValkey(t testing.TB) string {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addr := l.Addr().(*net.TCPAddr)
	l.Close()
	server := exec.CommandContext(t.Context(), "valkey-server", "--bind", "127.0.0.1", "--port", strconv.Itoa(addr.Port),
		"--save", "", "--databases", "1", "--dir", t.TempDir(),
		"--hash-max-listpack-value", "10000") // so that one HSCAN covers a small hash, however long its numbers grow
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		c, err := Dial(addr.String(), 2)
		if err == nil {
			c.Close()
			return addr.String()
		}
		if time.Since(start) > timeout {
			t.Fatalf("valkey-server did not start: %v", err)
		}
	}
}
