package partition_test

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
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

func noShortage(partmap.NodeID) admit.Shortage { return admit.None }
