package e2e_test

import (
	"fmt"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func TestAConsumersSnapshotGoesOnWhenAReplicaIsLost(t *testing.T) {
	for _, name := range []string{"", "indexer"} {
		d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 1})
		d.set("k", 3000, 3000, 20_000) // far more than a consumer fetches ahead
		status, err := d.Status(d.ctx)
		d.must(err)
		before := status.Partitions[0]
		wire.Dial(t, d.Named(before.Active).Addr, 2).Call("BATON", "BACKUP", "0", "START", fmt.Sprint(blockfile.Version)) // which takes a snapshot
		m := d.follow(changes.Config{From: changes.Snapshot, UntilNow: true, Name: name})
		m.until(func() bool { return len(m.keys[0]) > 0 })
		d.Named(before.Replicas[0]).Kill()
		d.await("the next epoch", func(s *admin.Status) bool { return s.Partitions[0].Epoch > before.Epoch && s.Partitions[0].Serving })
		if m.until(nil).wantAllSaved(); m.rollbacks[changes.Requested] != 1 {
			t.Errorf("the consumer %q began %d snapshots", name, m.rollbacks[changes.Requested])
		}
	}
}
