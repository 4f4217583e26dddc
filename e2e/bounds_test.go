package e2e_test

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

func TestDamagedBoundsAreWrittenAgain(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1, Flags: []string{"--history-budget", "16MiB", "--journal-size", "128MiB"}})
	file := filepath.Join(d.Node(0).Dir, "bounds")
	whole := func() bool {
		content, err := os.ReadFile(file)
		return err == nil && string(content) != "damage"
	}
	for !whole() {
		d.set("filler", 4, 16, 1<<20)
	}
	d.bounceAll()
	d.await("no trim is still to come", func(s *admin.Status) bool { return s.Nodes[0].HistoryBytes <= 16<<20 })
	d.must(os.WriteFile(file, []byte("damage"), 0o600))
	if out := d.cli("scrub"); !whole() {
		t.Errorf("the scrub left the file damaged, and printed:\n%s", out)
	}
	d.must(os.WriteFile(file, []byte("damage"), 0o600))
	d.bounceAll()
	soon(t, "the restarted node has found its bounds again", whole)
}
