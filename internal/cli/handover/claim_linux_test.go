package handover

import (
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/platform/system"
)

func keeperAt(t *testing.T, stores *Stores) *Keeper {
	var ends [2]*net.UnixConn
	for i, fd := range must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)) {
		file := os.NewFile(uintptr(fd), "socket")
		ends[i] = must(net.FileConn(file)).(*net.UnixConn)
		t.Cleanup(func() { _, _ = file.Close(), ends[i].Close() })
	}
	go stores.Open(ends[0], nil).Collect(func() {})
	k := must(NewKeeper(ends[1], new(Ports)))
	must(0, k.Begin(2))
	return k
}

func TestOnlyOneClaimOfAConnectionSucceeds(t *testing.T) {
	stores, l := NewStores(), must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	conn := must(net.Dial("tcp", l.Addr().String()))
	defer conn.Close()
	socket := must(system.Duplicate(conn.(*net.TCPConn)))
	defer socket.Close()
	giver, taker := keeperAt(t, stores), keeperAt(t, stores)
	keep := func() Role {
		kept := giver.newTrail(socket, nil)
		must(0, giver.wire.send(&message{Port: &port{Role: giver.nameOf(kept)}}, socket))
		giver.flush()
		kept.Free() // so that the next has the same slot
		return giver.nameOf(kept)
	}
	name, moved := keep(), new(moving.Moved)
	if !taker.claim(name, socket, moved) || !moved.Trail.Whole() {
		t.Fatal("the first claim has failed")
	}
	if keep(); giver.claim(name, socket, new(moving.Moved)) {
		t.Error("a second has succeeded")
	}
	if !giver.claim(taker.nameOf(moved.Trail), socket, new(moving.Moved)) {
		t.Error("it cannot be claimed by its new name")
	}
}
