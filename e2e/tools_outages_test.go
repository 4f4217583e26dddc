package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

func TestAnArchiveThatStartsInAnOutageWaitsForItsCluster(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	d.Node(0).Kill()
	a := d.archive(t.TempDir())
	a.await("no node answers")
	d.must(d.Node(0).Restart(d.ctx))
	a.await("msg=archiving")
}

func TestAMomentBeforeTheFirstUseOfADatabaseAfterATornPromotion(t *testing.T) {
	r := newRegions(t, testcluster.Options{Nodes: 1, Partitions: 4})
	kill := r.ship(r.east, r.west)
	awaitMark(r.west)
	kill()
	west, reign := r.west, r.west.status().Reign
	west.must(west.cluster.Client().Do(west.ctx, admin.Request{Op: admin.OpMirror, Pairing: &admin.Pairing{Pair: reign.Pair, Term: reign.Term, Mode: admin.Loading}}, nil))
	west.cli("promote", "--accept-torn")
	dir, app := filepath.Join(t.TempDir(), "backup"), gatewayApp(t, west.cluster, 0)
	west.cli("backup", dir)
	west.must(app.Set(west.ctx, "before", 1, 0).Err())
	moment := succeeds(app.Time(west.ctx).Result())(t).Add(50 * time.Millisecond)
	soon(t, "the moment", func() bool { return app.Time(west.ctx).Val().After(moment.Add(lull)) })
	west.must(gatewayApp(t, west.cluster, 3).Set(west.ctx, "after", 1, 0).Err())
	west.says("wrote 1 key in 4 partitions", "restore", dir, "--from", west.cluster.Addrs()[0], "--at", fmt.Sprint(moment.UnixMilli()), "--dry-run", "--accept-uneven")
}

func TestAStandbyFollowsThePrimarysNumberOfCopies(t *testing.T) {
	r := newRegions(t, testcluster.Options{Nodes: 3, Copies: 2, MinCopies: 2, Partitions: 2})
	r.ship(r.east, r.west)
	awaitMark(r.west)
	r.east.cli("copies", "3")
	r.west.await("it has three copies", func(s *admin.Status) bool { return s.Copies == 3 && s.Settled })
	awaitMark(r.west)
}

func TestARunningArchiveSoonFindsThatASnapshotIsGone(t *testing.T) {
	d, dest := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1}), t.TempDir()
	a := d.archive(dest)
	d.set("seat", 1, 1, 16)
	d.awaitMark()
	snapshot := succeeds(filepath.Glob(dest + "/snapshots/*/*/*/partition-*"))(t)[0]
	d.must(os.Remove(snapshot))
	a.await(filepath.Base(snapshot))
	d.awaitMark()
	a.kill()
	d.wantRestored(d.saved, dest)
}
