package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/backup"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

func TestToolsFindADatabaseThatTheirNodeHasNotHeardOf(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 5, Partitions: 4, Wired: true})
	before, cutOff, other := d.backUp(), d.Node(0), d.Node(1)
	succeeds(d.Isolate(cutOff))(t)
	d.await("the others go on without it", func(s *admin.Status) bool {
		return s.Controller != "" && !s.Nodes[0].Up && client.Count(s).Serving == 4
	})
	app := redis.NewClient(&redis.Options{Addr: succeeds(d.StartGateway(d.ctx, "--addr", other.Addr, "--timeout", "1m"))(t).Addr, DB: 3, ReadTimeout: time.Minute})
	defer app.Close()
	d.must(app.Set(d.ctx, "job", 1, 0).Err())
	moment := succeeds(app.Time(d.ctx).Result())(t).Add(300 * time.Millisecond)
	soon(t, "the moment", func() bool { return app.Time(d.ctx).Val().After(moment.Add(300 * time.Millisecond)) })

	plain, forward := filepath.Join(t.TempDir(), "plain"), filepath.Join(t.TempDir(), "forward")
	d.cli("backup", plain, "--addr", cutOff.Addr)
	d.cli("restore", before, "--from", cutOff.Addr, "--at", fmt.Sprint(moment.UnixMilli()), "--into", forward, "--dry-run")
	for _, dir := range []string{plain, forward} {
		if m := succeeds(backup.ReadManifest(t.Context(), dir))(t); len(m.Databases) != 1 || m.Total().Keys != 1 {
			t.Errorf("%s has %d keys, and the databases %v", dir, m.Total().Keys, m.Databases)
		}
	}
}

func TestOnlyOneOfTwoBackupsGetsAFolder(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 16})
	for range 20 {
		dir, ends := filepath.Join(t.TempDir(), "backup"), make(chan error)
		for range 2 {
			go func() {
				_, err := backup.Take(d.ctx, d.Client(), dir, 8, new(backup.Progress))
				ends <- err
			}()
		}
		if a, b := <-ends, <-ends; (a == nil) == (b == nil) || !strings.Contains(fmt.Sprint(a, b), "not empty") {
			t.Fatalf("they ended with %v and %v", a, b)
		}
		succeeds(backup.Open(d.ctx, dir, nil, 8, new(backup.Progress)))(t).Close()
	}
}

func TestARestoreRefusesNodesThatAreTooSmall(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 16})
	d.set("cart", 120, 120, 1<<20)
	dir := d.backUp()
	small := testcluster.New(t, testcluster.Options{Nodes: 1, NoInit: true, Flags: []string{"--memory-limit", "64MiB"}})
	operate(t, small).refuses("its memory-limit is 64 MiB", "restore", dir)
	if n := succeeds(small.Client().Node(d.ctx))(t); n.Cluster != "" {
		t.Error("the node was made into a cluster")
	}
}

func TestAMomentBeforeARestoredClustersFirstUseOfADatabase(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4})
	d.restoreInPlace(d.backUp())
	dir, app := d.backUp(), gatewayApp(t, d.Cluster, 0)
	d.must(app.Set(d.ctx, "before", 1, 0).Err())
	moment := succeeds(app.Time(d.ctx).Result())(t).Add(50 * time.Millisecond)
	soon(t, "the moment", func() bool { return app.Time(d.ctx).Val().After(moment.Add(lull)) })
	d.must(gatewayApp(t, d.Cluster, 3).Set(d.ctx, "after", 1, 0).Err())
	d.says("wrote 1 key in 4 partitions", "restore", dir, "--from", d.Addrs()[0], "--at", fmt.Sprint(moment.UnixMilli()), "--dry-run")
}

// The nodes that are left cannot tell this from a database that was used, and lost with its disks.
func TestAMomentBeforeANewMapMayLackADatabase(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 4})
	d.set("cart", 10, 10, 100)
	dir := d.backUp()
	restoreToNow := func() []string {
		moment := time.Now().Add(lull)
		soon(t, "the moment", func() bool { return time.Since(moment) > lull })
		return []string{"restore", dir, "--from", d.Addrs()[0], "--at", fmt.Sprint(moment.UnixMilli()), "--dry-run"}
	}
	before := restoreToNow()
	d.set("cart", 100, 100, 100) // so no partition can have lost a change from before it
	d.loseMaps()
	d.says("recovered 4 partitions", "recover", "--yes")
	d.await("all is whole", isWhole)
	d.refuses("may have given up a database", before...)
	d.says("wrote", append(before, "--accept-uneven")...)
	d.refuses("--accept-uneven", before...)
	d.says("wrote", restoreToNow()...)
}

func TestAMomentAfterANewMapAndBeforeAPlainRecoveryLacksNoDatabase(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 5, Copies: 2, MinCopies: 2, Partitions: 1})
	d.loseMaps()
	d.cli("recover", "--yes")
	d.must(d.WaitSettled(d.ctx))
	d.set("cart", 10, 10, 100)
	dir, moment := d.backUp(), time.Now().Add(lull)
	soon(t, "the moment", func() bool { return time.Since(moment) > lull })
	d.set("cart", 100, 100, 100)
	replica := d.Named(d.status().Partitions[0].Replicas[0])
	replica.Freeze()
	d.await("it leaves the set", func(s *admin.Status) bool {
		p := s.Partitions[0]
		return p.Serving && len(p.Replicas) == 1 && p.Replicas[0] != replica.Name && len(p.Absent) == 0 && d.Agrees(s)
	})
	row := d.status().Partitions[0]
	testcluster.KillAtOnce(d.Named(row.Active), d.Named(row.Replicas[0]))
	replica.Thaw()
	d.awaitUp(3)
	d.says("recovered 1 partition", "recover", "--yes")
	d.says("wrote 10 keys", "restore", dir, "--from", replica.Addr, "--at", fmt.Sprint(moment.UnixMilli()), "--dry-run")
}

func (d *depot) loseMaps() {
	testcluster.KillAtOnce(d.Nodes()...)
	for _, n := range d.Nodes() {
		d.must(os.Remove(filepath.Join(n.Dir, "raft")))
		d.must(n.Restart(d.ctx))
	}
}
