//go:build linux && interop

package e2e_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func TestHeldHistoryLeavesRoomForDeletesAndForgetting(t *testing.T) { fillByRenames(t, 256<<10) }

func TestAJournalThatFillsBetweenTwoTicksKeepsItsLastRoom(t *testing.T) { fillByRenames(t, 2<<20) }

// fillByRenames uses RENAME, which adds no data, so that no limit refuses it, but logs the whole value.
func fillByRenames(t *testing.T, valueBytes int) {
	dir := t.TempDir()
	noError(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=400m"))
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1, Dir: dir, Flags: []string{"--journal-size", "128MiB", "--hold-history"}})
	d.set("k", 10, 10, 100)
	d.cli("follow", "--name", "away", "--until", "now")

	conn, names := wire.Dial(t, d.Node(0).Addr, 2), [2]string{"{big}a", "{big}b"}
	conn.Want("+OK", "SET", names[0], strings.Repeat("x", valueBytes))
	for i := 0; ; i++ {
		if reply := fmt.Sprint(conn.Call("RENAME", names[i%2], names[1-i%2])); reply != "+OK" {
			if !strings.HasPrefix(reply, "-CLUSTERDOWN_UNAVAILABLE") {
				t.Errorf("RENAME gives %s, which is no refusal", reply)
			}
			break
		}
	}
	d.wantRefusal(d.trySet("k", 1, 1, 16), "disk")
	viaGateway := wire.Dial(t, succeeds(d.StartGateway(d.ctx))(t).Addr, 2)
	if reply := fmt.Sprint(viaGateway.Call("EXPIRE", "k", "100")); !strings.HasPrefix(reply, "-OOM") {
		t.Errorf("EXPIRE gives %s, so it has held up the gateway's other clients", reply)
	}
	viaGateway.Want(":0", "DEL", "k")
	d.delete(3)
	d.cli("forget", "away")
	d.awaitRoom()
}
