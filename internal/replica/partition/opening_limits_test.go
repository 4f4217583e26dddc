package partition_test

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/eviction"
)

func TestANewActiveKnowsOfAFullDiskBeforeItsFirstTick(t *testing.T) {
	for shortage, outcome := range map[admit.Shortage]partition.Outcome{admit.None: partition.Go, admit.AwaitsTrim: partition.Wait} {
		k, a, b, c, _ := start(t, 3)
		k.epoch(partmap.Fill, set(a, b, c))
		a.learn()
		a.OpenEpoch(&partition.Tick{Now: k.now, NowMs: a.nowMs(), Map: a.view, Full: func(partmap.NodeID) admit.Shortage { return shortage }})
		var txn partition.Txn
		got := a.Begin(&txn, 0, admit.Grow, a.request(new(bell))).Outcome
		if got == partition.Go {
			txn.Abort(false)
		}
		want(k, "verdict", got, outcome)
	}
}

func TestACachesNewActiveEvictsBeforeItsFirstTick(t *testing.T) {
	for policy, refused := range map[eviction.Policy]bool{eviction.None: true, eviction.AllKeysLRU: false} {
		k, a, b, c, _ := start(t, 3)
		var txn partition.Txn
		want(k, "verdict", a.Begin(&txn, 0, admit.Grow, a.request(new(bell))).Outcome, partition.Go)
		txn.Tx.SetString([]byte("page"), make([]byte, 2000), 0)
		want(k, "error", txn.Commit(false, new(partition.Gate)), nil)
		k.settle(a, b, c)
		k.epoch(partmap.Fill, set(a, b, c))
		a.learn()
		view := *a.view
		view.Partitions = 0 // which makes the partition database 1
		view.SetDatabases([]partmap.DatabaseRow{{Number: 1, Is: partmap.Database{MemoryLimit: 1000, Evicts: policy}}})
		none := func(partmap.NodeID) int64 { return 0 }
		a.OpenEpoch(&partition.Tick{Now: k.now, NowMs: a.nowMs(), Map: &view, Full: noShortage, Room: none, Reserve: none})
		want(k, "verdict", a.Begin(&txn, 0, admit.Grow, a.request(new(bell))).Outcome, partition.Go)
		got := txn.Refused
		txn.Abort(false)
		want(k, "refused by "+policy.Name(), got, refused)
	}
}

func noShortage(partmap.NodeID) admit.Shortage { return admit.None }
