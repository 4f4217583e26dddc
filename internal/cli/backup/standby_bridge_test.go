package backup

import (
	"errors"
	"testing"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// The standby has a snapshot from epoch 5, and the last mark's status is from epoch 1.
func TestAShipperJudgesARecoveryOnlyByThePrimarysPresentEpoch(t *testing.T) {
	for name, c := range map[string]struct {
		now           admin.Partition
		ends, reloads bool
	}{
		"a failover":            {now: admin.Partition{Epoch: 5, Serving: true}, reloads: true},
		"a node that is behind": {now: admin.Partition{Epoch: 4}},
		"old disks":             {now: admin.Partition{Epoch: 4, Serving: true}, ends: true},
		"a recovery since then": {now: admin.Partition{Epoch: 7, Recovered: 7, Serving: true}, ends: true},
	} {
		s, f := newScriptedPair(t, 0, []int{10})
		f.primary, f.standby.Reign.Mode, f.at[0].Branch = f.marks.latest, admin.Loading, record.NewBranchID(5, 1)
		f.own.wide = client.New(client.Options{Addrs: []string{clienttest.Listen(t, "", func(admin.Request) (any, error) {
			return &admin.Status{Controller: "n", Nodes: []admin.Node{{Name: "n", Up: true, Voter: true}}, Partitions: []admin.Partition{c.now}}, nil
		})}})
		err := f.bridge(t.Context(), f.marks.waiting[0], &gapError{[]int{0}, errors.New("trimmed")})
		if errors.As(err, new(lasting)) != c.ends || s.reloaded != c.reloads {
			t.Errorf("after %s, reloading is %v: %v", name, s.reloaded, err)
		}
	}
}

func TestNoStandbyIsCreatedThatWouldRefuseItsFirstRecord(t *testing.T) {
	for mebibytes, fits := range map[int64]bool{530: true, 553: false} {
		nodes := make([]admin.Node, 1)
		nodes[0].MemoryLimit = 512 << 20
		if err := checkMemory(nodes, admin.Init{Copies: 1, Bytes: []int64{mebibytes << 20}}, mostOnStandby); (err == nil) != fits {
			t.Errorf("with %d MiB: %v", mebibytes, err)
		}
	}
}

// The records after the other's snapshot must last until that is loaded.
func TestAShipperLeavesTheHoldOfAPartitionThatAnotherIsLoading(t *testing.T) {
	s, f := newScriptedPair(t, 0, []int{10})
	f.primary, f.standby.Reign.Mode, *f.at[0] = f.marks.latest, admin.Loading, history.Standing{Loadable: true, Loading: true}
	if err := f.bridge(t.Context(), f.marks.waiting[0], &gapError{[]int{0}, errors.New("empty")}); !errors.Is(err, errChanged) || s.holds > 0 {
		t.Errorf("it has moved the hold %d times: %v", s.holds, err)
	}
}
