package e2e_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

// wantRefusal checks the error of a write that adds data, and that the status explains it.
func (d *depot) wantRefusal(err error, why string) {
	d.t.Helper()
	if err == nil || !strings.HasPrefix(err.Error(), "OOM ") || !strings.Contains(err.Error(), why) {
		d.t.Fatalf("got %v, and want a refusal that names the %s", err, why)
	}
	d.await("the status names the "+why, func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return strings.Contains(n.Problem, why) })
	})
}

// wantTheRestToWork reads every key, deletes a few and follows everything, before and after a restart.
func (d *depot) wantTheRestToWork() {
	d.t.Helper()
	for round := range 2 {
		if round == 1 {
			d.bounce(0)
		}
		for key, want := range d.saved {
			if got, err := d.client.Get(d.ctx, key).Result(); got != want {
				d.t.Fatalf("%s has changed (%v)", key, err)
			}
		}
		d.delete(3)
		d.follow(changes.Config{UntilNow: true}).until(nil).wantAllSaved()
	}
}

func (d *depot) delete(keys int) {
	d.t.Helper()
	for _, key := range slices.Collect(maps.Keys(d.saved))[:keys] {
		d.must(d.client.Del(d.ctx, key).Err())
		delete(d.saved, key)
	}
}

func (d *depot) awaitRoom() {
	d.t.Helper()
	for until := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		if err := d.trySet("room", 100, 100, 16); err == nil || time.Now().After(until) {
			d.must(err)
			return
		}
	}
}

func TestOneReplicasMemoryLimitRefusesGrowth(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 8, Prepare: func(n *testcluster.Node) {
		if n.Index == 0 {
			n.Flags = []string{"--memory-limit", "32MiB"}
		}
	}})
	d.wantRefusal(d.trySet("k", 10_000, 10_000, 20_000), "memory")
	d.wantTheRestToWork()
	d.delete(len(d.saved))
	d.awaitRoom()
}

func TestHeldHistoryRefusesGrowthUntilItIsRead(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 8, Flags: []string{"--hold-history", "--history-budget", "8MiB"}})
	catchUp := func(name string) *stringMirror {
		m := d.follow(changes.Config{Name: name, UntilNow: true}).until(nil)
		defer m.Close()
		d.must(m.Commit(d.ctx))
		return m
	}
	catchUp("reader")
	catchUp("retired")
	d.wantRefusal(d.trySet("k", 100, 20_000, 20_000), "history")
	d.wantTheRestToWork()
	m := catchUp("reader")
	if m.wantAllSaved(); len(m.rollbacks) > 0 {
		t.Errorf("got the rollbacks %v", m.rollbacks)
	}
	d.wantRefusal(d.trySet("k", 100, 20_000, 20_000), "history")
	d.cli("forget", "retired")
	catchUp("reader")
	d.awaitRoom()
}
