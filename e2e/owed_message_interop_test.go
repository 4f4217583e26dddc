//go:build linux && interop

package e2e_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func TestAnOwedMessageIsTakenByAJournalThatIsHalfFull(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 2, Partitions: 2, Copies: 1, MinCopies: 1, Flags: []string{"--journal-size", "128MiB"}})
	tagOn := func(n *testcluster.Node) string {
		for i, s := 0, d.status(); ; i++ {
			if tag := fmt.Sprintf("{%d}", i); wire.PartitionOf(s, tag).Active == n.Name {
				return tag
			}
		}
	}
	small := d.Node(0)
	home, elsewhere := tagOn(small), tagOn(d.Node(1))
	d.must(small.Terminate())
	dir := smallDisk(t, "size=400m,mode=0700")
	noError(t, os.CopyFS(dir, os.DirFS(small.Dir)))
	noError(t, syscall.Mount(dir, small.Dir, "", syscall.MS_BIND, ""))
	t.Cleanup(func() { _ = syscall.Unmount(small.Dir, syscall.MNT_DETACH) })
	d.must(small.Restart(d.ctx))
	d.must(d.WaitSettled(d.ctx))

	conn, names := wire.Dial(t, small.Addr, 2), [2]string{home + "a", home + "b"}
	conn.Want("+OK", "SET", names[0], strings.Repeat("x", 256<<10))
	takeLastByte(t, dir)
	for i := 0; fmt.Sprint(conn.Call("RENAME", names[i%2], names[1-i%2])) == "+OK"; i++ {
		d.must(d.ctx.Err())
	}
	app := wire.Dial(t, succeeds(d.StartGateway(d.ctx))(t).Addr, 2)
	replies := app.Pipeline([]string{"MULTI"}, []string{"SET", elsewhere, "v"}, []string{"PUBLISH", home, "m"}, []string{"EXEC"})
	if reply := fmt.Sprint(replies[3]); strings.HasPrefix(reply, "-") {
		t.Errorf("EXEC gives %s", reply)
	}
}
