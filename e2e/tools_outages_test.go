package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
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

func TestABackupOfAFullDiskHasEveryKeyAndOneSize(t *testing.T) {
	dir := smallDisk(t, "size=400m")
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4, Dir: dir, Flags: []string{"--journal-size", "128MiB"}})
	d.must(d.client.Set(d.ctx, "first", 1, 0).Err())
	size := regexp.MustCompile(`\(.*?\)`)
	backUp := func(keys string) {
		into := filepath.Join(t.TempDir(), "backup")
		taken := d.cli("backup", into)
		d.says("verified "+keys+" in 4 partitions "+regexp.QuoteMeta(size.FindString(taken)), "backup", into, "--verify")
	}
	d.set("k", 100, 100, 20_000)
	filler := takeLastByte(t, dir)
	backUp("101 keys") // with no snapshot yet
	d.must(os.Remove(filler))
	backUp("101 keys")
	soon(t, "room for writes", func() bool { return d.trySet("later", 50, 50, 20_000) == nil })
	takeLastByte(t, dir)
	backUp("151 keys")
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
