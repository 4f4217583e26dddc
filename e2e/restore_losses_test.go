package e2e_test

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

func TestARestoreFailsIfARecoveryHasGivenUpWhatItLoaded(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	d.must(appOf(t, d.Cluster).Set(d.ctx, "sold", 1, 0).Err())
	dir := d.backUp()
	o := operate(t, testcluster.New(t, testcluster.Options{Nodes: 3, NoInit: true}))
	o.cli("restore", dir, "--copies", "1")

	lost := o.cluster.Named(o.status().Partitions[0].Active)
	lost.Kill()
	o.await("the node is down", func(s *admin.Status) bool { return s.Controller != "" && client.Count(s).Up == 2 })
	o.cli("recover", "--yes")
	o.must(lost.Restart(o.ctx))
	o.must(o.cluster.WaitHealthy(o.ctx))
	o.must(gatewayApp(t, o.cluster, 0).Set(o.ctx, "other", 1, 0).Err()) // so the sequence is the backup's again
	o.refuses("partition 0: it has lost what was loaded", "restore", dir, "--copies", "1")
}

func TestARecoveryDuringARestoreEndsAndTheRestoreGoesOn(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 256})
	d.must(appOf(t, d.Cluster).Set(d.ctx, "sold", 1, 0).Err())
	dir := d.backUp()
	o := operate(t, testcluster.New(t, testcluster.Options{Nodes: 3, NoInit: true}))
	first := o.cluster.Command(o.ctx, "restore", dir, "--copies", "1", "--parallel", "1")
	o.must(first.Start())
	lost := o.cluster.Node(2)
	soon(t, "a partition to be loaded", func() bool { files, _ := filepath.Glob(lost.Dir + "/snapshot-?????"); return len(files) > 4 })
	lost.Kill()
	o.must(first.Process.Kill())
	saying(t, first.Wait(), "killed")
	o.await("the node is down", func(s *admin.Status) bool { return s.Controller != "" && client.Count(s).Up == 2 })

	ctx, cancel := context.WithTimeout(o.ctx, time.Minute)
	defer cancel()
	if out := succeeds(o.cluster.RunCLI(ctx, "recover", "--yes", "--accept-torn"))(t); !strings.Contains(out, "run baton restore again") {
		t.Fatalf("recover says %q", out)
	}
	o.must(lost.Wipe())
	o.must(lost.Restart(o.ctx))
	o.cli("restore", dir, "--copies", "1")
	if sold := succeeds(gatewayApp(t, o.cluster, 0).Get(o.ctx, "sold").Result())(t); sold != "1" {
		t.Errorf("the key is %q", sold)
	}
}

func TestAPartitionThatServedDuringARestoreIsNotLoadedAnew(t *testing.T) {
	const partitions = 256
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: partitions})
	dir := d.backUp()
	o := operate(t, testcluster.New(t, testcluster.Options{Nodes: 7, NoInit: true}))
	first := o.cluster.Command(o.ctx, "restore", dir, "--parallel", "1")
	o.must(first.Start())
	soon(t, "a partition to serve", func() bool {
		s, err := o.cluster.Status(o.ctx)
		return err == nil && len(s.Partitions) > 0 && s.Partitions[0].Serving
	})
	o.must(first.Process.Kill())
	saying(t, first.Wait(), "killed")

	row, key := o.status().Partitions[0], keyOfFirstPartition(partitions)
	app := gatewayApp(t, o.cluster, 0)
	o.must(app.Set(o.ctx, key, "sold", 0).Err())
	sound, emptied := o.cluster.Named(row.Replicas[0]), []*testcluster.Node{o.cluster.Named(row.Active), o.cluster.Named(row.Replicas[1])}
	sound.Kill()
	o.await("the node has left the set", func(s *admin.Status) bool { return s.Partitions[0].Serving && s.Partitions[0].Epoch > row.Epoch })
	testcluster.KillAtOnce(emptied...)
	o.must(sound.Restart(o.ctx))
	for _, n := range emptied {
		o.must(n.Wipe())
		o.must(n.Restart(o.ctx))
	}
	o.await("all are back", func(s *admin.Status) bool { return s.Controller != "" && client.Count(s).Up == 7 })

	o.cli("recover", "--yes", "--accept-torn")
	o.cli("restore", dir)
	if seat := succeeds(app.Get(o.ctx, key).Result())(t); seat != "sold" {
		t.Errorf("the key is %q", seat)
	}
}
