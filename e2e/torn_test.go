package e2e_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

func TestARestoreToAMomentKeepsTransactionsWhole(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 16})
	w := d.walk()
	least, dir := w.now(), d.backUp()
	d.refuses("half of a transaction", "backup", t.TempDir(), "--snapshots-only")
	goOn := func() {
		from := w.now()[0]
		soon(t, "the walk goes on", func() bool { return w.now()[0] > from+keysEach })
	}
	goOn()
	moment := fmt.Sprint(time.Now().UnixMilli())
	goOn()
	d.must(w.stop())
	wantOneMoment(t, least, dir, "--from", d.Addrs()[0], "--at", moment)
}

func TestARecoveryThatTearsTransactionsAsksFirst(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Copies: 1, MinCopies: 1, Partitions: 8})
	d.must(d.walk().stop())
	d.Named(d.status().Partitions[0].Active).Kill()
	d.await("the node is down", func(s *admin.Status) bool { return s.Controller != "" && client.Count(s).Up == 2 })
	if said := d.cli("recover", "--dry-run"); !strings.Contains(said, "LOST IN") {
		t.Errorf("a dry run lists no torn transaction:\n%s", said)
	}
	d.refuses("--accept-torn", "recover", "--yes")
	t.Log(d.cli("recover", "--yes", "--accept-torn"))
}
