package backup

import (
	"slices"
	"strconv"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/format"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// scriptedRegion is a cluster of one node and one partition.
func scriptedRegion(t *testing.T, name string, reign admin.Reign, branches record.FailoverLog, fork record.Index, log []record.Record) *client.Client {
	status := &admin.Status{Cluster: name, MinCopies: 1, Level: format.Level5, Reign: &reign, Partitions: []admin.Partition{{Active: name, Serving: true}}}
	addr := clienttest.ListenWithTransfers(t, func(q admin.Request) (any, error) {
		switch q.Op {
		case admin.OpStatus:
			return status, nil
		case admin.OpFork:
			return []record.Index{fork}, nil
		case admin.OpLog:
			var all []admin.Branch
			for _, b := range branches {
				all = append(all, admin.Branch{ID: b.ID.String(), Epoch: uint32(b.ID.Epoch()), Index: uint64(b.Index), Seq: uint64(b.Seq)})
			}
			return all, nil
		}
		return admin.Node{Cluster: name}, nil
	}, func(args []string) ([]byte, error) {
		after, _ := strconv.Atoi(args[5])
		return peer.Encode(&history.Sequel{Branches: branches, Saved: record.Index(len(log)), First: record.Index(after + 1), Run: record.Run(slices.Concat(log[after:]...))}), nil
	})
	status.Nodes = []admin.Node{{Name: name, Addr: addr, Up: true}}
	return client.New(client.Options{Addrs: []string{addr}})
}

func TestLostFindsAForkThatTheFailoverLogsNoLongerShow(t *testing.T) {
	set := func(key string, seq record.Seq) record.Record {
		c := record.Change{Op: record.Put, Key: []byte(key), Value: []byte("sold")}
		return record.Finish(c.Append(record.Start(nil)), record.KindChanges, seq, 0)
	}
	ours := record.FailoverLog{{ID: record.NewBranchID(1, 1), Index: 1}, {ID: record.NewBranchID(2, 1), Index: 4, Seq: 2}}
	log := []record.Record{ours[0].Record(0), set("kept", 1), set("lost", 2), ours[1].Record(0)}
	former := scriptedRegion(t, "east", admin.Reign{Mode: admin.Fenced}, ours, 0, log)
	pruned := record.FailoverLog{{ID: record.NewBranchID(900, 1), Index: 7000, Seq: 5000}}
	for fork, want := range map[record.Index][]string{2: {"lost"}, 0: nil} {
		successor := scriptedRegion(t, "west", admin.Reign{Mode: admin.Primary, Number: 1, Promoted: 100}, pruned, fork, nil)
		var listed []string
		err := Lost(t.Context(), former, successor, func(e *changes.Event) error {
			listed = append(listed, string(e.Changes[0].Key))
			return nil
		})
		if !slices.Equal(listed, want) || (err == nil) != (want != nil) {
			t.Errorf("with a mark at %d, it lists %v: %v", fork, listed, err)
		}
	}
}
