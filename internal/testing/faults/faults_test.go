package faults

import (
	"errors"
	"io"
	"math/bits"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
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
		defer p.backReserved.Close()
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

func TestPlan(t *testing.T) {
	p, again := must(newPlanner(7, Kinds(), 5)), must(newPlanner(7, Kinds(), 5))
	var kinds []Kind
	damaged, overlaps := unknown, 0
	for range 1000 {
		episode := p.episode()
		if !reflect.DeepEqual(episode, again.episode()) {
			t.Fatal("one seed gave two plans")
		}
		first := episode[0]
		kinds = append(kinds, first.kind)
		if first.kind.spoilsDisk() && damaged != unknown && damaged != first.nodes[0] {
			t.Fatalf("%v spoils a second disk while node %d's may be damaged", first, damaged)
		}
		switch first.kind {
		case Corrupt:
			damaged = first.nodes[0]
		case Wipe:
			damaged = unknown
		}
		for _, second := range episode[1:] {
			if overlaps++; second.kind.spoilsDisk() || second.nodes[0] == first.nodes[0] {
				t.Fatalf("%v overlaps %v", second, first)
			}
		}
	}
	if early := slices.Sorted(slices.Values(kinds[:len(Kinds())])); !slices.Equal(early, slices.Sorted(slices.Values(Kinds()))) || overlaps == 0 {
		t.Errorf("the first episodes are %v, and %d of all overlap", early, overlaps)
	}
	if _, err := newPlanner(1, []Kind{"flood"}, 5); err == nil {
		t.Error("an unknown kind was accepted")
	}
}

func TestCorruptFlipsOneBitOfData(t *testing.T) {
	dir := t.TempDir()
	journal := make([]byte, 1<<20)
	copy(journal[8192:], "some records")
	for seed := range uint64(20) {
		files := map[string][]byte{"journal": journal, "empty": {}, logName: []byte("text"), "settings.json": []byte("{}")}
		for name, content := range files {
			if err := os.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		must(FlipBit(dir, rand.New(rand.NewPCG(seed, 0))))
		flips := 0
		for name, before := range files {
			for i, b := range must(os.ReadFile(filepath.Join(dir, name))) {
				if flips += bits.OnesCount8(b ^ before[i]); b != before[i] && (name != "journal" || before[i] == 0) {
					t.Fatalf("byte %d of %s changed", i, name)
				}
			}
		}
		if flips != 1 {
			t.Fatalf("%d bits changed", flips)
		}
	}
}
