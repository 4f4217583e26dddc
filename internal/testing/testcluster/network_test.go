package testcluster

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestCut(t *testing.T) {
	n := newNetwork()
	defer n.closeAll()
	var p *proxy
	for _, name := range []string{"node-000", "node-001", "node-002"} {
		p = must(n.add(name, "127.0.0.1:0"))
		defer p.releaseBack()
	}
	node := must(net.Listen("tcp", p.back))
	defer node.Close()
	if err := p.open(); err != nil {
		t.Fatal(err)
	}
	front := p.listener.Addr().String()
	if _, err := n.cut([]link{{0, 2}}, false); err == nil {
		t.Error("a cut succeeded before any caller was known")
	}

	send := func(c net.Conn, text string) { must(c.Write([]byte(text))) }
	receive := func(c net.Conn, size int, wait time.Duration) error {
		_ = c.SetReadDeadline(time.Now().Add(wait))
		_, err := io.ReadFull(c, make([]byte, size))
		return err
	}
	arrives := func(c net.Conn, text string) {
		t.Helper()
		if err := receive(c, len(text), 10*time.Second); err != nil {
			t.Fatalf("%q did not arrive: %v", text, err)
		}
	}
	connect := func(hello string) (caller, callee net.Conn) {
		caller = must(net.Dial("tcp", front))
		callee = must(node.Accept())
		t.Cleanup(func() { caller.Close(); callee.Close() })
		for _, part := range []string{hello[:len(hello)-3], hello[len(hello)-3:]} {
			send(caller, part)
			arrives(callee, part)
		}
		return caller, callee
	}
	caller0, callee0 := connect("to node-002 from node-000")
	caller1, callee1 := connect("to node-002 from node-001")

	heal := must(n.cut([]link{{0, 2}}, false))
	send(caller0, "held")
	send(callee0, "the other way")
	arrives(caller0, "the other way")
	send(caller1, "another node")
	arrives(callee1, "another node")
	if err := receive(callee0, 1, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the cut let something through: %v", err)
	}
	heal()
	arrives(callee0, "held")

	heal = must(n.cut([]link{{2, 1}}, true))
	send(callee1, "lost")
	heal()
	if err := receive(caller1, 1, 10*time.Second); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a reset gave %v", err)
	}

	p.shut()
	if _, err := net.Dial("tcp", front); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a dead node's proxy gave %v", err)
	}
}
