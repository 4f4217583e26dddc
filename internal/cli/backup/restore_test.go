package backup

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/client/clienttest"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
)

func restoreOnto(t *testing.T, dir string, addrs ...string) error {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	m, err := Open(ctx, dir, nil, 1, new(Progress))
	if err != nil {
		return err
	}
	_, err = Restore(ctx, client.New(client.Options{Addrs: addrs}), m, admin.Init{Nodes: len(addrs), Copies: 1}, 1, new(Progress))
	return err
}

var thisRelease = admin.Program{MaxLevel: format.Latest}

// restoredStatus is that of a cluster which has all of smallBackup.
func restoredStatus(backup string, nodes int) admin.Status {
	s := admin.Status{Cluster: "c", Controller: "n", Backup: backup, Complete: true, Partitions: []admin.Partition{{Seq: 1}, {ID: 1, Seq: 1}}}
	for range nodes {
		s.Nodes = append(s.Nodes, admin.Node{Up: true})
	}
	return s
}

func TestARestoreLoadsNothingIntoAClusterThatAnotherMade(t *testing.T) {
	dir := smallBackup(t)
	var asked atomic.Bool
	addr := clienttest.Listen(t, "", func(q admin.Request) (any, error) {
		switch {
		case q.Op == admin.OpStatus:
			return restoredStatus("another", 1), nil
		case asked.Swap(true):
			return admin.Node{Cluster: "c", Program: thisRelease}, nil
		}
		return admin.Node{Program: thisRelease}, nil
	})
	if err := restoreOnto(t, dir, addr); err == nil || !strings.Contains(err.Error(), "not made from this backup") {
		t.Errorf("it ended with %v", err)
	}
}

func TestARestoreWaitsForNodesThatRestart(t *testing.T) {
	dir := smallBackup(t)
	m, _ := ReadManifest(t.Context(), dir)
	var asked, told atomic.Int64
	first := clienttest.Listen(t, "", func(q admin.Request) (any, error) {
		switch {
		case asked.Add(1) < 3:
			return nil, errors.New("TRYAGAIN the node is loading its data")
		case q.Op == admin.OpStatus && told.Load() < 2: // the other has forgotten the first time
			s := restoredStatus(m.ID.String(), 1)
			s.Partitions = nil
			return s, nil
		case q.Op == admin.OpStatus:
			return restoredStatus(m.ID.String(), 2), nil
		}
		return admin.Node{Name: "first", Cluster: "c", Program: thisRelease}, nil
	})
	second := clienttest.Listen(t, "", func(q admin.Request) (any, error) {
		if q.Op == admin.OpJoin {
			told.Add(1)
		}
		return admin.Node{Name: "second", Program: thisRelease}, nil
	})
	if err := restoreOnto(t, dir, first, second); err != nil {
		t.Error(err)
	}
}

func TestARestoreCarriesOnWhenItsFirstNodeHasLostItsDisk(t *testing.T) {
	dir := smallBackup(t)
	m, _ := ReadManifest(t.Context(), dir)
	for backup, ours := range map[string]bool{m.ID.String(): true, "another": false} {
		var told atomic.Bool
		empty := clienttest.Listen(t, "", func(q admin.Request) (any, error) {
			if q.Op == admin.OpStatus {
				return nil, errors.New("ERR not in a cluster")
			}
			told.CompareAndSwap(false, q.Op == admin.OpJoin)
			return admin.Node{Name: "empty", Program: thisRelease}, nil
		})
		member := clienttest.Listen(t, "", func(q admin.Request) (any, error) {
			if q.Op == admin.OpStatus {
				return restoredStatus(backup, 2), nil
			}
			return admin.Node{Name: "member", Cluster: "c", Program: thisRelease}, nil
		})
		if err := restoreOnto(t, dir, empty, member); (err == nil) != ours || told.Load() != ours {
			t.Errorf("in a cluster of backup %s: told to join %t, %v", backup, told.Load(), err)
		}
	}
}
