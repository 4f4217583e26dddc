package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/baton/internal/testing/testcluster"
)

func TestScrubNamesCountsAndMendsDamagedFiles(t *testing.T) {
	ctx, c := t.Context(), testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 2})
	o, app, dir := operate(t, c), appOf(t, c), c.Node(0).Dir
	for i := range 100 {
		noError(t, app.Set(ctx, fmt.Sprint("key", i), i, 0).Err())
	}
	o.cli("backup", filepath.Join(t.TempDir(), "backup")) // which leaves snapshots on the node
	o.says("no damage", "scrub")
	o.refuses("no node named", "scrub", "nobody")

	damaged := []string{"identity", "snapshot-00000", "raft"}
	noError(t, os.Remove(filepath.Join(dir, "identity")))
	noError(t, os.WriteFile(filepath.Join(dir, "snapshot-00000"), succeeds(os.ReadFile(filepath.Join(dir, "snapshot-00001")))(t), 0o600))
	noError(t, os.Truncate(filepath.Join(dir, "raft"), 100))
	o.says("found damage in "+strings.Join(damaged, ", "), "scrub")
	for _, name := range damaged {
		if !strings.Contains(c.Logs(1000), "file="+name) {
			t.Errorf("the log does not name %s", name)
		}
	}
	o.says("found 3 damaged files", "status")
	o.says("no damage", "scrub", c.Node(0).Name)

	o.bounceAll()
	app = appOf(t, c)
	for i := range 100 {
		if got := app.Get(ctx, fmt.Sprint("key", i)).Val(); got != fmt.Sprint(i) {
			t.Fatalf("key%d is %q", i, got)
		}
	}
	if n := o.status().Nodes[0].DamagedFiles; n != 0 {
		t.Errorf("a restart found %d damaged files", n)
	}
}
